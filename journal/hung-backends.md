# A hung backend's share of requests

**The problem.** NATS gives each request to one member of a queue group, and only the server can drop a member. NATS 2.9 counts what it sends to a client as a sign of life, so it never pings
a backend that gets heartbeats and requests. It drops one only when a write to its socket has stalled for `write_deadline`. At a modest rate the socket took 77 s to fill. The goal was 15 s.

| Option | Outcome |
|---|---|
| Short server pings | Tried earlier. No effect on 2.9 |
| Subscribe with a limit (`UNSUB sid max`), and keep raising it | A dead man's switch by count, not by time. A limit that is small enough for a quiet fleet runs out in a healthy backend's burst, and those requests get "no responders". Not built |
| A second queue group | Doubles the cost of every request, and with two copies neither can say that nothing was sent. Not built |
| Ask the server to drop the client | It needs NATS 2.10 and the system account. Not built |
| **Fill the socket** | Chosen. Requests were swallowed for 5.0 s, with `deploy/nats.conf` |

When a backend has missed two heartbeats, or its lease lapses, one other backend sends it 480 KiB every 100 ms. That stops when NATS says that nobody listens, when the backend is heard again, or after 15 MiB.
A backend that was killed costs one such message. One that was only slow reads the filler and drops it, so a wrong guess costs bytes and nothing else.

With 400 backends, heartbeats are 3 s apart. At first the filling began after three and a half of those, and fell to the next backend in order of ID, one at a time. When 133 of 400 hung at once in the simulation,
that missed the 15 s. With two heartbeats, a sender chosen by rendezvous hashing, and up to four at a time, NATS had dropped them all after 9.3 s, and answers were exact after 10.7 s. Those three changes were tried only together.
NATS's default `write_deadline` of 10 s would add 8 s.

A backend that was replaced at once still swallowed requests for 18 s or more, in 4 of 12 losses from a fleet of four. The hashing had chosen its replacement, which had never heard it.
So the choice is now among the backends that were heard before the silent one's last heartbeat. Where views differ, two fill it, which costs only bytes.
