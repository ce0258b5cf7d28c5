# A hung backend's share of requests

**The problem.** NATS gives each request to one member of a queue group, and only the server can drop a member. NATS 2.9 counts what it sends to a client as a sign of life, so it never pings
a backend that gets heartbeats and requests. It drops one only when a write to its socket has stalled for `write_deadline`. At a modest rate the socket took 77 s to fill. The goal was 15 s.

| Option | Outcome |
|---|---|
| Short server pings | No effect on 2.9, unless they fit between requests. See below |
| Subscribe with a limit (`UNSUB sid max`), and keep raising it | A dead man's switch by count, not by time. A limit that is small enough for a quiet fleet runs out in a healthy backend's burst, and those requests get "no responders". Not built |
| A second queue group | Doubles the cost of every request, and with two copies neither can say that nothing was sent. Not built |
| Ask the server to drop the client | It needs NATS 2.10 and the system account. Not built |
| Fill the socket | Used until 0.3.0. Requests were swallowed for 5.0 s, with `deploy/nats.conf`. But [it broke routes](bugs/filler-breaks-a-nats-route-and-loses-sent-pings.md) |
| **Fill only from the same server** | First rejected, since a busy server is where heartbeats are late. Now used on 2.9, on the ledger's evidence. See below |
| Move the others to a new queue group | The hung one then holds a copy of every request, and acts on them when it wakes. Not built |
| **Leave it to the server's pings** | Chosen. 2.15.1 pings a client that it is sending to. On 2.9.10, half of two backends' requests were still swallowed after 15 s, and a dispatcher must retry them |

A late heartbeat also used to move a backend's shards and void its drivers' hints, so lateness drew lists of drivers and roll calls. Now a backend keeps its place for up to 8 s from its last heartbeat, until its lease lapses or NATS says that nobody listens.
NATS says so only to one who writes. Without that, three stories lost an update to a dead keeper, so a late keeper gets one empty message with each heartbeat.

## NATS 2.9 with no filler

2.9 pings a client after any whole `ping_interval` in which it sent nothing, and unanswered pings add up. So a very short interval works, with a `ping_max` that makes 4 s.
These are single runs of the seconds until 2.9.10 dropped a paused backend on loopback, with requests of 100 bytes at random times. A star means that the socket filled first.

| Requests a second to that backend | 5 | 50 | 130 | 200 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| `ping_interval` of 2 s | over 70 | 38* | | 19* | | 6* |
| 10 ms | 5 | 8 | 16 | 20* | 14* | |
| **5 ms, in `deploy/nats-2.9.conf`** | 5 | 7 | 10 | 13 | 13* | 6* |

An idle server of a cluster of three then took 11 to 14% of a core, and each client adds to that. So it is a file of its own. Larger socket buffers would lengthen the starred times.
`old-nats-drops-a-hung-backend-with-its-own-settings` tests it.

## NATS 2.9 with unchanged settings

Having no filler was a regression there. It is back, under conditions that each remove one of its harms:

- **The hung backend has stopped renewing its lease.** A slow NATS does not cause that, so it draws no filler.
- **The sender is on the same server,** which heartbeats name, and that is of 2.9 or older.
- **The server has just said that nobody listens** on a subject of the same form that is no backend's. Otherwise a wildcard subscriber elsewhere would draw the filler over a route. Each piece waits for such a word, so a busy server gets fewer.

`old-nats-keeps-a-hung-backend` now passes. Where a condition fails, 2.9 still keeps the backend, as `old-nats-keeps-a-lone-hung-backend` shows. That costs retries, where filler across a route lost confirmed pings.

## How the filling worked in 0.3.0

When a backend has missed two heartbeats, or its lease lapses, one other backend sends it 480 KiB every 100 ms. That stops when NATS says that nobody listens, when the backend is heard again, or after 15 MiB.
A backend that was killed costs one such message. One that was only slow reads the filler and drops it, so a wrong guess costs bytes and nothing else.

With 400 backends, heartbeats are 3 s apart. At first the filling began after three and a half of those, and fell to the next backend in order of ID, one at a time. When 133 of 400 hung at once in the simulation,
that missed the 15 s. With two heartbeats, a sender chosen by rendezvous hashing, and up to four at a time, NATS had dropped them all after 9.3 s, and answers were exact after 10.7 s. Those three changes were tried only together.
NATS's default `write_deadline` of 10 s would add 8 s.

A backend that was replaced at once still swallowed requests for 18 s or more, in 4 of 12 losses from a fleet of four. The hashing had chosen its replacement, which had never heard it.
So the choice is now among the backends that were heard before the silent one's last heartbeat. Where views differ, two fill it, which costs only bytes.

**The independent reader's verdict.** Moving `hung-backend-swallows-requests` and the simulated NATS to 2.15.1's behaviour made both weaker, and the expected failure keeps the old story whole. The options missed very short pings.
