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

With the first three, updates took 614 and 1,338 ms, and photos 1,239 and 10,437. With all four, seed 2 gave 735 and 1,520 ms, and 1,176 and 9,568.
Moves were somewhat slower than before: 1,317 and 1,341 ms at p99 on those two runs, against 1,149 to 1,336 on the table's. False alarms rose from 2,800 to about 4,000, probably because fewer phones are told that the fleet is busy.

## What failed

- **Holding updates for 1 s at most, in place of 5.** It gained nothing on the model, and when a third is lost it took the moves' p99 from 416 to 652 ms, as the median of eight seeds.
- **Asking the whole backstop for a fresh probe, and excusing the jitter there.** Behind a stall that phones then fill, workers were full later, and updates took 11.5 to 13.4 s at p99.9 in place of 10.
- **Asking the same of the gauge's rows.** That made it 16 s. An early word to the phones is worth more than its false alarms cost.
- **Taking a balancer's strikes back when its queue vanishes quickly** ([the patch](strikes-taken-back.patch)). It changed nothing in `heavy-stalls-stop-watches`, whose link is truly near full: with no watch slowed there, pings' p99 goes from 0.8 s to between 1.0 and 1.6.
- **Letting held updates go at twice the pace at which they came, once the queue has gone** ([the patch](messages-catch-up.patch)). Behind stalls their p99 went from 1,098 to 951 ms, and when a third is lost from 4.4 to 2.6 s. But behind pressed balancers the moves' p99 went from 280 to 352 ms, and moves come first.

## On real machines

A million phones on 100 machines had milder hosts, whose bare twins took 0.4 s at p99.9. The changes above took updates from 1,086 to 951 ms there, in one run each, and hardly a worker was full with or without them.
The largest cause was one that the model lacked, since its balancers had no thread to fall behind: [watches were shed](bugs/robbed-balancer-sheds-watches.md). That cure was tried only on the virtual clock.

## What stands in the way

- **Photos on the model still take 10 s at p99,** against 5.8 with nothing held back. Workers are still busy for a quarter to a half of the time.
- **`zone-loss.toml`'s moves take 244, 301, 319 and 453 ms at p99.9** on seeds 1 to 4, against a goal of 300. Nearly all the late ones come in the six seconds after the fault. The jitter is zero there, and on two shortened runs the code before was the same: 225 and 357 ms, against 196 and 377. With the later changes to the governor and to phones, seed 1 gave 380.
- **[Phones fill a stalled link](bugs/phones-fill-a-stalled-link.md),** and [a stall can pass for a firewall](bugs/stall-passes-for-a-cut-flow.md).
