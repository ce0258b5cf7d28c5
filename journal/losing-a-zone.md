# Losing a zone of the largest fleet

## The question

With 2,000 backends of 8 workers and 80 balancers in three zones, does the control traffic stay calm when a zone is lost, and does every living session go on?
One machine cannot say. The heartbeats and their answers alone are 1.65 million packets a second, and 60 backends with 12 balancers already take 1.6 cores.

The runs were fixed beforehand: one of the code as it stands, one of the first mends, and three of the code that those two lead to. **Only one of the last three was made,** since the machines were needed for other runs.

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

## The third run

It was of c9477d78, with all 2,000 backends, on 100 machines with 524 cores. Hosts withheld 3,851 s of CPU, and from two backends' machines about half of what they asked for.
So up to 900 workers were late at most times, and the fleet had no quiet stretch before the cuts. A calm fleet's figures are those of the second run.

| Balancers | Seconds | Packets a second | Mbit/s | Cores |
|---|--:|--:|--:|--:|
| Before | 21 to 30 | 774,000 to 805,000 | 1,400 to 1,440 | 18 |
| The cut of 5 s | 32 to 36 | 494,000 to 644,000 | 910 to 1,460 | 16 to 21 |
| The cut of 20 s | 52 to 71 | 550,000 to 726,000 | 1,030 to 2,360 | 16 to 24 |
| Its end | 72 | 974,000 | 2,340 | 24 |
| Lost for good | 87 to 111 | 503,000 to 891,000 | 1,010 to 3,760 | 14 to 29 |
| Its 5,336 ports are reported closed | 112 to 114 | up to 1,032,000 | 4,050 | 31 |
| After | 115 to 125 | 440,000 to 572,000 | 650 to 1,000 | 12 to 18 |

Backends sent 560,000 to 730,000 packets a second throughout, at 1,230 to 1,540 Mbit/s, and took 41 to 60 cores with the phones' work. A starved machine missed some samples, so some seconds read up to 70,000 low.
The busiest control thread took 0.55 of a core. `homing status` took 0.62 and 0.67 s, and 2.1 s while the zone was lost.

**No session broke,** and the logs of 28 surviving balancers name no worker outside the lost zone. Sessions did change, by design.
Phones left 126,000 for a second session, mostly from the lost zone. Backends outside it saw 13,151 closed by their phones, and the report counts 16,109 false alarms. The likely cause is the starved machines, but they were not matched.
Evening out moved 7,982 more. The phones saw 33 violations of P4, 1,987 of P8 and 5 of P12. Nine of the late handovers met no troubled link, and the simulator ran too late to judge P2, P8 and P12.
A ping that met a fault took 917 ms at p99 and 2,411 at p99.9.

## What is left

- The traffic is bounded and recovers by itself, but is not flat. Its peak is 1.8 times a calm fleet's packets and 4.6 times its bytes, since every balancer asks every other about every worker. Asking once for each backend would take an eighth of that, and a new message.
- A starved machine still echoes up to 93,000 packets a second for moments, though its median stayed at 16,000. Its workers' returns probably explain the fast inquiries from 89 to 107 s, which the second run had only around the verdicts.
- While a zone is lost, a backend of it that returns to only some balancers is noticed by the others in about 4 s, and 33 s at worst. They reset its phones meanwhile. The times are reasoned, and `a_lost_zone_does_not_hide_a_worker_that_returns_to_other_balancers` shows the resets.
- A balancer that is cut from a whole zone's backends, and from nothing else, takes about 6 s to find all their relays, where it took 4. That too is reasoned.

## Ten million phones

| They need | Basis |
|---|---|
| 2,000 backends and 80 balancers that stay in touch, and survive a zone | Measured, with 300,000 phones |
| For that, 1.7 million packets and 3.2 Gbit a second, about 45 cores of backends and 16 of balancers | Measured in two zones, and multiplied by 1.5. Busy workers add up to 320,000 packets of probes, and one probe for each 128 datagrams |
| 400 more cores of backends and 170 of balancers | From [the manual's sizes](../docs/deployment.md#size-the-fleet), and not measured at this size |
| About 12 million packets and 50 Gbit a second with these photos, or 120 Gbit with all of Pelican's | This run's traffic for each phone, multiplied |
| 3.3 million handshakes within about 10 s of losing a zone | Not measured. This run had 108,000 |
| 41,500 receipts a second | Not measured here. Photos were checked and dropped, with no ledger or NATS |

## One balancer's cost

`bench/scale/heartbeats.py` ran each build three times in turn, with three samples of 4 s in each run. The builds had no LTO, and the 32-core machine had a load of 6 to 28.

| | Cores, median and range | `homing status` |
|---|--:|--:|
| Before | 0.230 (0.223 to 0.276) | 0.47 to 0.73 s |
| After | 0.187 (0.177 to 0.193) | 0.30 to 0.39 s |

Both were right at once after a pause of 1 or 5 s. Two changes made the gain, and they were not timed apart.
Cache misses in finding each worker and its incarnation were 13% of the profile, so a worker is now sought beside its sibling first. And with over 4,000 workers, the control thread lets heartbeats gather for 4 ms.
`homing status` had also taken 22 s when the backends did not answer the operator, as behind a firewall. It now stops waiting for versions after a second with no answer.
