# Updates on robbed machines

## The problem

With [two million phones](two-million-with-the-governor.md), bare probes took 2.3 to 2.9 s at p99.9, but updates took 8 to 17 s, and photos 46 s at p99. Nobody had measured why.

## A model of those machines

The virtual clock's hosts stalled, but were prompt in between. The real ones were never prompt: a bare round trip took 98 ms at the median. So a link can now also wait for a core at each turn (`wake`), and one machine of each kind can fare worse (`robbed`).
`faults/scenarios/robbed-machines.toml` has 10,000 phones on such machines. Its figures were set once, from the record of the bare probes, and not fitted to the updates.

| Times are in ms, on seed 1 | Moves at p50; p99; p99.9 | Updates at p99; p99.9 | Photos at p50; p99 |
|---|--:|--:|--:|
| The real run, whole | 175; 858; 1,800 | 2,059; 11,313 | 1,252; 46,465 |
| The model | 178; 1,149; 1,709 | 2,513; 6,259 | 3,015; 27,640 |
| With no update held | 185; 1,243; 1,928 | 713; 5,886 | 4,030; 28,967 |
| With no watch slowed | 191; 1,336; 1,921 | 4,082; 16,212 | 4,731; 54,133 |
| With neither, and no delay taken for a queue: the limit | 176; 990; 1,448 | 420; 1,163 | 989; 5,751 |

So held updates make the p99, and either they or slowed watches are enough to make the p99.9. Holding work back gained the moves nothing.
Workers were busy for half to two thirds of the time, on links that were a third used. They learnt the machines' delay at 2 ms a second at most, and their doubt faded whenever photos ran, since it puts falls down to uploads.

## What changed

1. **A worker measures jitter by zigzags.** Where a lane's delay turns from rising to falling or back, the lesser of the two steps counts. A queue moves one way for many samples, so it adds little, and the jitter can be learnt within a second, even under a limit. Four times its mean is excused, and credit aims at that mean more.
2. **A balancer slows watches only for a queue that outlasts the stalls.** The first heartbeat after a stall had inherited the row of those before it, which on such machines are all a little late, and so was a strike at once.
3. **Piled updates are no download, and uploads have their own trickle.** That was [a bug](bugs/piled-updates-wait-without-limit.md).
4. **The backstop paces new clients only if probes are lost, or one that left after the trouble showed is late too.** A stall had put them off for 12 s, at a pace worked out from the bytes that came during the stall.

With the first three, updates took 614 and 1,338 ms, and photos 1,239 and 10,437.

## What failed

- **Holding updates for 1 s at most, in place of 5.** It gained nothing on the model, and when a third is lost it took the moves' p99 from 416 to 652 ms, as the median of eight seeds.
- **Asking the whole backstop for a fresh probe, and excusing the jitter there.** Behind a stall that phones then fill, workers were full later, and updates took 11.5 to 13.4 s at p99.9 in place of 10.
- **Asking the same of the gauge's rows.** That made it 16 s. An early word to the phones is worth more than its false alarms cost.
