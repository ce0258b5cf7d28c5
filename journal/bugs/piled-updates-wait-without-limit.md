# A full worker holds updates for as long as it is full, and stops all photos

Status: fixed

A study of the limits found it on the virtual clock. The manual says that a full worker holds a small message for 5 s at most. Updates waited for 38 s in a fleet that was full for 40, and no photo began meanwhile.

**Causes.** A stream with over 2,400 unacknowledged bytes counted as a download, which waits for credit without limit. Three held updates are that many.
And all kinds of work shared one trickle, which is lent whatever the queue. Updates came first, and each that was let go postponed it, so photos never had any.

**Fix.** A stream of raised priority is no download while it holds no more than one turn of a download, which is 32 kB. Uploads have a trickle of their own, of one in 6.7 s.

**Cost.** A full worker sends those piles after 5 s, as it does single updates. The loss of a third was no worse on 16 seeds. But `saturated-link` under a heavier attack clears 5 to 7 s later, on four seeds of four. A larger pile still takes turns as a download.

**Tests.** `faults/run piled-updates-wait-without-limit held-updates-stop-all-photos`. The slowest update now takes 5.35 s there, of which 0.35 is the way.
