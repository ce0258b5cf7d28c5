# Losing a zone of the largest fleet

## The question

With 2,000 backends of 8 workers and 80 balancers in three zones, does the control traffic stay calm when a zone is lost, and does every living session go on?
One machine cannot say. The heartbeats and their answers alone are 1.65 million packets a second, and 60 backends with 12 balancers already take 1.6 cores.

The runs were fixed beforehand: one of the code as it stands, one of the first mends, and three of the code that those two lead to. All are reported.

## The method

`bench/scale/lost_zone.py` plays `lost-zone.toml` with `--workers 8 --balancer-threads 1 --outside-faults 2`. Every node is a real process, at default settings, and 300,000 phones have Pelican's traffic with a photo every 30 minutes.
The network between the machines is really cut. The first zone, of 27 balancers and 667 backends, is cut off for 5 s, then from the other zones alone for 20 s, and then for good, losing power too.
A firewall counter on each machine counts the messages and probes that leave. The machines are guests on shared hosts, and their traffic passes through user-space tunnels on their own cores.

**Figures are the sums for the two zones that survive,** which have 53 balancers and 1,333 backends.

## The first run: the idle fleet collapsed

It had 61 machines with 374 cores. Before any phone came, backends sent 1,050,000 packets a second where 560,000 were due, and a balancer sent 27,000 where 11,000 were due.
Some balancers heard no worker at all, and it never recovered. The phones' results were not collected, so the run says nothing of sessions.

A worker probed each balancer that began to answer again, to learn its least round trip. A balancer counts as gone after 200 ms, so each late answer drew eight probes, which made more answers late.
No benchmark had shown it, since `heartbeats.py` has one real balancer, and the rehearsal had twelve. With 80 on one busy machine, a backend sent 1,033 probes a second and took 0.042 of a core.
It now probes only a link that it has not timed lately, which by itself gave 34 and 0.021.

Reading the code for this run found three more faults, and `crates/homing-fleet/tests/fleet/zones.rs` has their tests.

- **A lost zone was sought at full pace for 200 s.** In the rehearsal a balancer's packets tripled and its bytes rose eightfold. Probes and inquiries on which no verdict hangs are now *routine*, and get 160 workers a second.
- **A worker that became late meanwhile waited behind those 5,336,** for up to 4 s. Routine turns now go last.
- **Old word could end a living session.** A sweep took 4 s, so a verdict could rest on answers from the seventh second of a silence, though P3 covers eight. Word now lapses after 3 s.

## The second run: one starved machine cost more than a lost zone

It had those mends and 100 machines with 482 cores, so the two gains were not measured apart. One machine's backends were not ready in time, which left 1,963.
No session broke. The phones saw 3 violations of P4, 5,663 of P8 and 12 of P12, and hosts withheld 1,924 s of CPU.

| Balancers | Packets a second | Mbit/s | Cores |
|---|--:|--:|--:|
| Calm | 585,000 | 875 | 12.5 |
| One machine of 37 backends starved | up to 979,000 | 3,260 | 23.8 |
| The zone lost, at the verdicts | 715,000 | 2,990 | 26.3 |
| The zone lost, afterwards | 480,000 | 930 | 15.7 |

A host took 3.5 of one machine's 6 cores for a moment. Eighty balancers then probed its 296 workers, so it sent 95,000 packets a second in place of 16,000, and stayed late for 70 s.
Its workers came and went, and each return made every inquiry urgent. The limit on each tick bounded what a balancer sent, and nothing bounded what a machine got.

- A balancer now repeats 160 probes a second for one machine at most, and repeats slowly while over 48 workers are late.
- An inquiry before its verdict is urgent only once the ration is 2 s behind.
- `homing status` took over 10 s, since its 130 pages each took two round trips to a busy control thread. A page now has 256 nodes in place of 16.

## One balancer's cost

`bench/scale/heartbeats.py` ran each build three times in turn, with three samples of 4 s in each run. The builds had no LTO, and the 32-core machine had a load of 6 to 28.

| | Cores, median and range | `homing status` |
|---|--:|--:|
| Before | 0.230 (0.223 to 0.276) | 0.47 to 0.73 s |
| After | 0.187 (0.177 to 0.193) | 0.30 to 0.39 s |

Both were right at once after a pause of 1 or 5 s. Two changes made the gain, and they were not timed apart.
Cache misses in finding each worker and its incarnation were 13% of the profile, so a worker is now sought beside its sibling first. And with over 4,000 workers, the control thread lets heartbeats gather for 4 ms.
`homing status` had also taken 22 s when the backends did not answer the operator, as behind a firewall. It now stops waiting for versions after a second with no answer.
