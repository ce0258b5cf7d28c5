# Doors: updates without NATS between

## The problem

An update through NATS cost 137 to 489 µs outside the worker, which was several times what the transport spends on it.
It passed three to six messages, woke the dispatch thread for each, and took the worker's lock twice.
NATS has no credit, so retries alone kept it collapsed: at four times its capacity, 0 to 12% of that capacity was answered.

## What was built, and why

| Decision | The other way, and why it lost |
|---|---|
| A mailbox for each worker, served 64 posts at a time by a task there | Running the door on a worker would save a wake-up, but a backend has several workers, and the agent is one. The turn of 64 makes a worker read its socket between sends, so a full mailbox is the sign that it is behind. The door's credit follows that sign. |
| Verdicts in a table, with one timer | Each update had a boxed future, a shared future and a timer. |
| gRPC's framing on `h2`, with `prost` | tonic ends a call at its first bad or oversized message, which loses every other answer on that call. It also hides the credit. The framing is 60 lines. |
| Messages spelt out in Rust | Generating them without `protoc` needs `protox` and `prost-build` in every build. Node's client is made from the `.proto` and tests every field, and Python's is compared with it. |
| HTTP/2's window as the credit | The prototype had a frame for it. Every gRPC library already obeys the window, so other languages need no code for it. |
| Any door takes any driver | The first design sent each miss through NATS from the dispatcher. A door's update instead gets a reply subject of its backend's own, like one of a list, and takes the agent's usual way. So answers mean the same by construction, a backend of cf46680e serves it unchanged, and a generated client needs NATS only to find doors. |
| A door needs a sequence | An update without one is guarded against pauses by NATS's echo, and nothing like that covers a TCP buffer. |
| A dispatcher's certificate has a root of its own | The fleet's `ca.pem` also signs drivers' certificates for gateways. |
| No `homing.batch` subject | With thirty dispatchers a batch over NATS holds about one update. |

The updates that a door passes on are held to 4 MiB, since a dispatcher that starts with no routes would otherwise put its whole rate on NATS.

## Word of revocations

A door stays reachable when NATS is not, so a backend that is cut from the ledger and NATS could feed a revoked driver for ever. It needs word within 8 s: a renewal, or heartbeats from half of its last roll.

- **Its own echo is not enough.** A backend on the small side of a split still has a server.
- **The whole roll is too much.** One crash during an outage of the ledger would shut every door.
- **A wrong guess:** that taking the older of each heartbeat and the backend's own echo would cover pauses. The seeded model found otherwise at once. After a pause, old heartbeats are read now, and a fresh echo comes from the backend's own server. Heartbeats now count only once the pause is known to be over.

An even split with the ledger on one side leaves the other side's doors open, as its subjects are. `revoked` names those backends in `lapsed`.

## Topics

Membership is in the token, so no backend or ledger keeps a list. The topics sit in the token's last part, which no app reads, so apps of earlier releases carry them.
A list in the ledger could have named members who are away, but every request would then wait for the ledger. The answer names those who have read the update too, so a dispatcher can subtract.
One backend gathers the answer. Letting each answer by itself, as for `homing.online`, would have left every client to work out from counts whether the roll was whole, and a lapsed backend can spoil a count.
A backend finds members by looking at each session, which costs no index and follows renewed tokens for free.
A topic first went out as one burst. All 15,000 phones had it within 0.3 s, but sockets dropped their answers, so it was answered after 4.4 to 5.2 s, with up to 8 `unknown`.
Each verdict now lets one more update start. That took 0.9 to 3.6 s, with none `unknown` and about 40% less CPU in workers. What holds the last answers for seconds was not traced. Everything shared three cores.

## The beat

A thin backend's dispatch thread woke 236 times a second, and spent about 200 µs on each waking, in a flat profile of cold code.
We had hoped to cure that by a longer pace in the dispatcher. That fails with many dispatchers, each of which has about one update for a backend in any pace that drivers would bear.
So the door gathers. While it is busy it raises each socket's low-water mark, so that the kernel wakes nobody, and reads every 20 ms, at the moment when answers are taken and packs are closed.

| Dispatch thread, µs an update; p99 in ms | 3 dispatchers | 15 |
|---|--:|--:|
| A pace of 20 ms in the dispatcher, and no beat | 46 to 50; 46 | 97 to 100; 46 |
| The beat, and a pace of 10 ms | 35; 54 | 58 to 60; 51 |
| The beat, and a pace of 20 ms | 35 to 36; 64 | |

It costs a driver about 5 ms on average. These ran on three cores of a busy machine, with two thin backends and no pings.

## Overload

- With a limit of 5 s on the wait for credit, a narrow link read 94.5 of its 97 updates a second, but stayed slow for 11.8 s after the load. A shorter limit would refuse honest bursts. So it falls to 1 s once a queue has lasted for 5.
- When phones were the limit, the table of awaited updates filled, the door answered `backed-up`, and retries took the dispatch thread from 10 to 30 µs an update. Withholding credit at three quarters of that table keeps it at 8 to 10.

## Against the goals

`bench/dispatch/costs` ran three times, in turns with cf46680e, on a quiet machine of 32 cores, without LTO. Up to six parts ran at once, each on its own cores. A fifth of the updates went to 1% of the drivers, and every answer was checked.

| Measure | cf46680e, by `via` | Doors and packs | Goal |
|---|--:|--:|--:|
| NATS and the dispatch thread, µs a message, thin | 261, 298, 263 | 51, 67, 52 | 45 |
| The same with 30 dispatchers | | 79, 96, 71 | |
| The same, full | 84, 90, 88 | 14, 15, 13 | 20 |
| Updates' p99 beyond the phone's round trip, ms: thin; full | 10 to 11; 13 to 14 | 55 to 56; 59 to 61 | 60 |
| A backend and NATS, µs a push at 20,000 a second | | 32, 38, 34 | |
| Read a second on one core while 160,000 are offered; its best otherwise | | 34,700; 37,300, and 39,800; 42,300 | 90% |

- The pings of cf46680e were only sent. Packs cannot be, so ours were saved on three replicas in memory-backed files, which the goal does not ask.
- After the overload, waits were normal within 8 s, and no ping was lost. In the third run that part's fleet did not start, as once for the topic, and the message was not kept.
- A topic of 40,000 was last shown after 3.7 to 5.3 s, with 6 to 844 not `read`. That was before its updates were paced, and on six cores, of which the played phones took over half. The goal of 1.5 s is not shown.
- Mosquitto 2.0.11 ran on the busy machine instead, in turns, with 10,000 connections (`bench/dispatch/mosquitto.py`). It took 45 to 49 µs a push. A backend and NATS took 45 to 50 at 7,000 a second, and 30 to 41 at 20,000. That is 1.0 and 1.2 to 1.6 times its pushes, where the goal is 2. Our balancer adds 11 to 20 µs, and Mosquitto routes nothing.
- Plain frames were not built. `h2`, `prost` and the call's code have 5% of the dispatch thread's samples, thin or full, which bounds their gain far below the 1.3 times that would have decided for them.

## What stands in the way

- **Thin:** NATS has 31 of the 51 µs, for its three replicas and about 10 for heartbeats. The dispatch thread has 20, and with 30 dispatchers 44, since each call's answers take a write of their own.
- **Pushes:** the worker has two thirds of the cost. The dispatch thread's 8 to 10 µs are mostly cache misses in the roster, which it searches twice, and copies. The floor for it is about 2 µs: one decryption, one copy and one search.
- A ping's confirmation still takes the worker's lock from the dispatch thread, for about 5% of that thread's time.

## A position names its stream

A saved position was only a sequence number. If the stream was made anew while its reader was down, the reader went on from that number, and passed over 11 of 20 saved pings in `saved-position-skips-the-events-of-a-new-stream`.
A position now also holds a time at which its stream existed, and a stream that was made later is read from its start. A running reader already made that comparison, so both share it.
Comparing the number with the stream's last one would notice nothing once the new stream had grown past it. The comparison trusts the clocks of NATS's servers to differ by less than the time between the last event read and the new stream's creation.
Events that a stream has dropped by age are still passed over without a word.
