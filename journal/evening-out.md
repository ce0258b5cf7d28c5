# Evening out the load

**Problem.** Four new backends held no sessions after 30 s, since sessions last for hours and only new ones are placed. A rolling upgrade left 182, 136, 82 and 0.
There was no way to state a slower machine, a canary or a zone.

| Option | Verdict |
|---|---|
| A longest age for every session | Not built. Five minutes would cost 6,700 handshakes and arrivals a second at the target, all day. |
| A balancer tells workers what to shed | Not built. Balancers would have to agree, or each would ask for the whole excess. |
| A session is sent to a named worker | Not built. It needs a token in the first packet, and would save at most the moves over the least below. |
| **Each worker compares itself with totals that every answer to a heartbeat carries** | Built, in about ten bytes a heartbeat. The request is the one that a drain makes, so phones of the last release obey it. |

A guess here costs only a handshake, so no quorum is needed. The weight is a fact that the operator states.

## Where the moved sessions land

A moved session is placed like any other, so it can land on a full backend and be moved again. `scenarios/doubling.toml` with 400 phones needs 200 moves, and a share is 50.
A worker's weight is multiplied by (share + slack) / (sessions + slack), to some power, and by four at most.

| Slack | Power | Moves, in three seeds | The emptiest backend at the end |
|--:|--:|---|---|
| 200 | 1 | 371, in one seed | 41 |
| 32 | 1 | 302 to 343 | 39 to 44 |
| **32** | **2** | 263 to 284 | 45 to 47 |
| 32 | 4 | 238 to 259 | 45 to 47 |

The fourth power moves fewer, but it also starves the others when one backend of four restarts: on paper that one would get 81% of new sessions, and 51% even while it says that it is busy.

With real processes and 4,000 phones, one backend of eight still ended at 416 of 500. The likely cause is the ring: a point that lies close behind another meets few probes, whatever its weight.
The unluckiest of 400 workers got 0.91 of an even share even while it lacked a fifth of its sessions. Each probe now weighs three points, which lifts that over 1. By itself it took the emptiest
backend from 176 to 180 of 200 when 40 became 80, and saved 2 to 6% of the moves.

Only an excess starts the moves, and never another worker's lack. One empty backend among 400 leaves the others 0.25% over. Filling it by moves would take over a million of them,
since only 1% land there. It fills from new sessions, and harms nobody meanwhile.

## What may be moved

A move ends a session's streams, so the application says how many streams a session may have open and still count as idle. The courier says two and forwarding none.
A server that says nothing is never disturbed, which keeps programs of the last release as they were. A session with a lasting stream to a service is therefore never moved.

## With packing

A backend first packed its workers by the sessions that it held: on at 1,000, and off under 500. Packing leaves fifteen of sixteen workers with no share, and their sessions land all over the fleet.
So it fell under 500 and unpacked, while it pushed the others over 1,000. With eight such backends and 8,000 phones, a fleet that was within 5% swung between 498 and 1,351, and came to rest only after eight minutes and 9,600 moves.
A backend now packs by its share, which no move changes. Equal backends pack together, and a new one is packed before its first session.
The same fleet then stayed between 907 and 1,096, and was at rest within four minutes, after 7,613 moves of the 7,500 that packing needs. They came at up to 120 a second, against 75. Each figure is from one run.

A longer wait before unpacking would have ended the loop but not the swing. A weight that fades with the sessions held feeds back on itself too. Neither was built.

## Zones

A balancer that preferred each near worker under its share would send a whole storm to the last such worker. So room is judged for the zone as a whole, and ends at 2% over,
before any worker starts to shed at 5%. A phone that moves reaches any balancer that the router picks, so its bytes stay in the zone only if the router keeps it there.
