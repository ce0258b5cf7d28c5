# The whole target

## The question

Does `pelican.toml` keep its promises with all its photos and default settings? Earlier runs had either two million phones with an eighth of the photos
and direct return, or 600,000 phones. One 32-core machine carries only the slice, and the slice cannot show what grows with pairs of nodes.

Each machine's link carries about 1 Gbit or 170,000 packets a second, so the 17 Gbit/s need about 80 balancers. A rehearsal with the slice on an eighth of the machines
sizes the rest.

## Rehearsals

Both are the slice at 669e0bb6. Times are p99.9 in ms.

| Machines of balancers, backends and phones | Excess | Ping at a fault | CPU withheld by hosts | |
|---|--:|--:|--:|---|
| 10, 6, 4 | 183 | 1,120 | 636 s | No late handover |
| 6, 4, 3 | 294 | 1,392 | 398 s | 160 late handovers, most as one balancer's host stalled |

## The pause after a reset

The slowest pings had met a killed backend. A phone whose reset took over 250 ms, or that had sent anything in the second before, waited for up to 500 ms before it dialled.
The pause exists to spread a crowd, but such a crowd gathers only while resets are held for a verdict. So the pause is now at most as long as this phone's reset was held.
A session of under 5 s keeps the whole pause, so that resets cannot make a tight loop. That one rule replaced two thresholds.

In `backend-killed.toml` with 16 balancers on the virtual clock, a ping at the fault went from 1,037, 1,076 and 1,033 to 946, 922 and 1,041 on three seeds.
We had expected the reconnections' p99 to fall too, but it stayed near 580, probably because one handshake in forty loses a packet. `silent-backends` and `half-vanishes` did not change.

## A rehearsal at full size

At 2e36855c, 72 balancers of 4 cores, 50 backends' machines of 6 and 32 phones' machines of 8 did not carry it. Hosts withheld 19,800 s of CPU, and over half of some machines' time.
Links were in trouble 53% of the time, and the simulator offered only 91% of the load. No session broke, but the excess was 169 at the median and 3,617 at p99.9, with 552,048 violations of P8, 8,709 of P4 and 1,285 of P12.
Each machine's link is one thread, and those of the busiest backends' machines took 0.97 of a core.

## The runs

Two runs were fixed beforehand, on one set of machines. Each of 255 machines first keeps its cores half busy for 25 s. Those whose hosts withhold least are used:
96 balancers and 80 backends' machines of 4 cores, and 40 phones' machines of 8. The file differs from `pelican.toml` only in its number of balancers.

Both were void. Time 0 was set 45 and 40 s ahead, and the command took about that long to reach so many machines. The first played 45 of its 200 shards, and the second none.
No figure of either was seen. One run on new machines was then fixed, with 80 s of notice.

## The result

[The results](../docs/results.md#at-scale) have that run's figures. It had the product code of 436d025f, with thin LTO, and offered 99.7% of the load. P1, P3, P5, P6, P7 and P9 held.

- The chosen machines were poor. Their hosts withheld 3 to 9% in the trial, by role, and 21,535 s in the run.
- Of 4,060,522 handovers, 1,041,545 had an excess over 200, and 384,325 of those met no trouble. A link counts as troubled only from 40 ms, and a handover crosses eight, so this does not show that they are the product's.
- Phones raised 104,909 false alarms, and 10,765 sessions made way. 1,163,003 photos were confirmed, 1,106 restarted and 1,415 were unfinished at the end.
- Balancers' sockets dropped 531,966 datagrams, though a balancer took only 0.36 of a core on average.

Our guess is that stalls read as overload, so that nodes shed and phones are told to wait. That would explain reconnections of 13 s. It was not traced, and c18dcb62 was not
played on the same machines, so **this run cannot tell a regression from the machines.** That control is the next step.
