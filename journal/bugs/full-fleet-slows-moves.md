# A full fleet slows moves, though they are promised to wait last

Status: open

The manual listed it as a limit, though it breaks a promise. In the simulator's `zone-loss`, the handover delay is 211 to 263 ms at p99.9, against
200. At the target scale some moves took 4 s.

**Cause.** A full fleet sends no copies of a move's packets, so a move that loses one waits for a timer.

**Test.** `faults/run full-fleet-slows-moves` shows it.

## What was tried

Both changes apply while the fleet is full and its queue is under 64 ms. The figures are from seed 1, in ms.

| Change | `zone-loss`, p99.9 | `carrier-returns`, the returning phones' p99 |
|---|--:|--:|
| None | 242 | 2,118 |
| A move's packets are sent twice | 244 | Not run |
| That, and last chances, challenges and searches as in a fleet that is not full | 212 | 3,725 |

The second still misses 200 ms. It also misses the other scenario's goal of 3,000 ms, and takes a full link 1 to 2 s longer to clear. Neither was kept.
