# Latest values

## The problem

Pings are reliable and ordered. With one a second, after two minutes without coverage at 64 kbit/s, dispatch had a fresh position only after 2.7 s, behind 118 stale ones. With the queue full it took 9.8 s, and the newest were refused.
The goal is one second from the return of coverage.

## The way up

| Option | Why not |
|---|---|
| A new kind of control message | It waits behind every ping that the stream has already taken. |
| A stream for each value, with a reset of the last | An outage of 100 s uses up the session's streams, and none can be granted meanwhile. |
| QUIC DATAGRAM | It needs its own repeats, and the design rules it out. |
| **One more stream, at the highest priority, with one value of each key on its way** | |

The stream's heading is that of a service whose name is no text. An empty name came first, but then a stream of zeros was no longer refused. A backend of cf46680e refuses that stream alone, so no round trip is spent on asking what a backend knows.

These are 16 outages on the virtual clock, at a round trip of 60 ms, with pings of 200 bytes. Half have a photo under way.

| Change, added to the last | Least, median, most, in ms |
|---|---|
| The stream alone | 602, 1,010, 1,614 |
| A bare packet every 400 ms while a value waits in an outage, and the fresh value is written as soon as the session is heard | 255, 452, 929 |

On real processes that was not enough. The driver sends as soon as an acknowledgement opens the window, which is before the app's task has heard of it, so stale pings filled the link's queue ahead of the fresh value.
Bulk data now waits, for up to a second after a silence, until the value has arrived. `bench/roaming/latest.py` gives these for ten phones and outages of 120 to 128 s, on a loaded machine.

| Least, median, most, in ms | A round trip of 60 ms | Of 200 ms |
|---|---|---|
| As a ping, in the last run | 1,124, 1,627, 1,980 | 2,251, 2,454, 2,953 |
| As a value, before bulk data waited | 631, 1,173, 1,668 | 366, 1,070, 1,923 |
| As a value | 144, 336, 520 | 383, 499, 942 |

The least that this design allows at worst is 400 ms and one and a half round trips, which is 490 and 700 ms.

The first guess was that passing the pings would be enough. Most of the wait was finding out that coverage was back, since probes back off to 2 s and carry a packet of stale data each.
The bare packets cost about 200 bytes a second with their headers, in an outage in which handshakes cost more than that. A busy fleet stops them. The two changes were not measured apart.

## The way on to dispatch

Values are not saved in a stream. One that waited for a stream's election would no longer be fresh, and the phone still has it. So the backend holds the newest of each key until a NATS server has read it, and each new session repeats it.
A bucket of NATS's keys and values was weighed. It keeps the last message to arrive, which after a backend's pause is the stale one, and guarding it by revision costs a round trip for each value.

The readers' rule is that of packs: numbers within a run, and the sessions' times between runs. The phone's own clock would give one plain number, but a clock that is set back would then hide every value for hours.
