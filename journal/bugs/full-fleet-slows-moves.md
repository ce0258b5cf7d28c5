# A full fleet slows moves, though they are promised to wait last

Status: open

The manual listed it as a limit, though it breaks a promise. In the simulator's `zone-loss`, the handover delay is 211 to 263 ms at p99.9, against
200. At the target scale some moves took 4 s.

**Cause.** A full fleet sends no copies of a move's packets, so a move that loses one waits for a timer.

**Test.** `faults/run full-fleet-slows-moves` shows it.
