# With a session in each region, a move can be 10 s late

Status: open

**Found by** the independent test of [further ports after a lookup](move-waits-on-the-last-networks-address.md).

**Promise.** P8: data flows within 1 RTT + 200 ms of a move. Here the clock starts when the path works.

**How it showed.** A phone with a stream to the east moves to a network that names the west, and cannot reach the east for 1.5 s. So it opens a second session, in the west.
It then moves back, and again cannot reach the east for 1.5 s. Its echo takes 11 s, or 1.7 s if both networks name the east. The stream stays whole.
It takes as long with a lookup of 5 ms as with one of 300. It did not show with outages of 7 s, or with longer ones than 2 s on round trips of 300 and 600 ms.

**What is known of the cause.** From the outage's end until 10.8 s after the move, nothing went to the east, and two datagrams went to the west every 0.9 s.
So all the ports that the older session still used seem to have led to the other session's home. `servers_for` puts a session's own home first only for a path's first port, or while no port is unanswered there.
That was not traced further, and no fix was tried.

**Test.** The expected failure of this name.
