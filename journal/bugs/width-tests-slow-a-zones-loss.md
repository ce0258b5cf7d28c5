# When a zone is lost, moves miss their goal of 300 ms

Status: open

The independent check of the results found it. In `scenarios/failures/zone-loss.toml`, the handover excess at p99.9 rose from 211–263 ms in release 0.2.0 to 288–360 ms on seeds 2 to 5.

**Cause.** It is the cost of [leaving narrow paths](narrow-path-stalls-download.md) (e1afccb). While the dead zone's phones return, the fleet's links and balancers drop large packets.
Phones take that for a narrow path, and test it with padded challenges, which add to the load. These figures are in ms at p99.9, from `homing sim seeds scenarios/failures/zone-loss.toml --seed N`.

| Code | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|
| Release 0.2.0 | 251 | 233 | 263 | 211 |
| Just before e1afccb | 284 | 239 | | 294 |
| e1afccb | 250 | 433 | | 305 |
| Now | 360 | 342 | 334 | 288 |
| Now, with no test of width at all | 276 | 263 | 265 | |
| Now, with soft moves tested but no path ever suspected | 278 | 290 | 288 | |

The last two rows bring back the stalled downloads, which are worse.

**What failed.** Testing no width while the fleet says that it is busy gave 253, 328 and 319 ms on seeds 2 to 4. Two redials in place of five gave 328, 428 and 295 ms.
Counting a client's losses only if answers came between them changed no figure.

**Test.** `scenarios/failures/run.py zone-loss` shows it. It takes over a minute for each seed, so CI does not run it.
The case `full-fleet-slows-moves` plays the same scenario against P8's 200 ms, and is expected to fail. No case holds the goal of 300 ms, since some seeds meet it.
With a quarter of the phones, the flood and the links' capacity, the fleet was overloaded for seconds, which is another fault.
