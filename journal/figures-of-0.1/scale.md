# Scale

Homing holds 2,000,000 live sessions on 400 backends and 16 balancers through Pelican's moves, storm, attack, rotation and restarts, and breaks none.
The runs use [direct return](../../docs/deployment.md#direct-return) and **photos every 30 minutes, not every 4**, because the test machines' links carry no more.

**No full-size run of this release kept the handover promise, P8, for every handover.** The best two had 46 and 58 late handovers in 4 million, each
as a link between test machines stalled or dropped packets. Their excess at p99.9 was 169 and 166 ms, against a bound of 200.
The last full-size run with no violation was at the earlier commit 8faddc1, with 164 ms. Four of 18 with direct return have had none.

Figures are from commit 157798c unless another is named, each is from one run, and times are in ms. The machines are AMD EPYC guests on shared hosts,
whose speed varies by a factor of 2. Each one's traffic passes through a user-space tunnel with an MTU of 60,000, though only the simulator's own bundles
exceed 1,500 bytes. The quietest and fastest machines were given the balancers. A separate program sounded the links during each run.
[Runs with real processes](../../docs/simulator.md#real-processes) explains the commands, [one machine](one-machine.md) has its own page, and [the journal](../scale-runs.md) has every run.

## Two million phones

The scenario is `scenarios/pelican.toml` with only the photo interval changed. It keeps 30,000 moves a second, the storm of 150,000 phones
in 3 s, and 500,000 attack packets a second from a million addresses.

```sh
homing sim play pelican.toml --direct-return --set backend.gather=3ms --balancer-threads 2 --shards 6 --mtu 60000 …
```

Each balancer has a machine of 6 cores. The backends share others of 6 cores, and nine of 8 cores play the phones.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Machines for the backends | 20 | 23 | 22 |
| Sessions broken; violations other than of P8 | 0; 0 | 0; 0 | 0; 0 |
| Late handovers (P8), of 4,056,000 | **1,799** | **46** | **58** |
| What they met | A backends' machine that was 93% busy | Links that stalled for 0.5 s (41), or dropped packets (5) | One balancer's links, which stalled for 0.5 s |
| Excess p50 / p99 | 63 / 156 | 63 / 155 | 63 / 154 |
| Excess p99.9 / max | **215** / 1,036 | 169 / 709 | 166 / 612 |
| Excess p99.9 of the storm's phones | 651 | 189 | 180 |
| Explicit close p99 / max | 376 / 9,306 | 371 / 593 | 373 / 9,232 |
| The simulator's lateness p99.9 | 2.9 | 3.4 | 2.9 |
| CPU time that the hosts withheld | 624 s | 772 s | 603 s |

Every run offered all its load, and sent forged addresses 0.03 bytes for each byte from them. The simulated networks alone force an excess of 138 ms
at p99.9, and the links and the simulator's bundling add about 20 ms to every handover. The closes of over 1 s are of phones that lost a packet or their path meanwhile.

These links could not carry photos every 15 minutes (at e9b7f47), nor replies through the balancers, which is the default (at 4b3071e).

![Sessions, handovers and stall over time, and handover time by percentile](scale.svg)

The chart is of run 3. The marks are the rotation, the attack, the storm, a killed balancer, a killed backend and a drain.

## Real faults

The scenarios are in `bench/scale/`, and run under a steady attack. The faults are power loss on a balancer and on backends, pauses, partitions (one-way too),
clocks 8 days apart and a full disk; or machines destroyed and replaced. Backends have the `icmp_ratelimit` of `deploy/sysctl.conf`.

No run broke a session, or any promise but P8. Every photo with a receipt was whole on disk after the power losses, and the full disk left 257 to 344 without one.
A power loss is held to P2's bound for a dead process, one round trip + 1 s. A destroyed machine counts as failed for its whole `for`, so handovers through its replacement are not judged until then.

| Scenario | Late handovers (P8) | Excess p99.9 / max | Longest stall across a fault | Close p99 / max | Reconnection p99 |
|---|---|---|---|---|---|
| `real-faults.toml` | 0 of 122,214 | 162 / 331 | 8,061 | 872 / 1,026 | 806 |
| `lost-machine.toml` | 0 of 162,204 | 171 / 302 | 10,609 | 9,962 / 10,674 | 4,538 |
| `peak-faults.toml`, two runs | **2,386** of 1,197,000 | **366** / 902 | 9,634 | 791 / 1,190 | 894 |
| | **38** | 185 / 1,015 | 8,077 | 763 / 1,026 | 851 |
| `peak-lost-machines.toml`, two runs | **14** of 1,560,000 | 178 / 427 | 10,322 | 9,921 / 11,018 | 4,432 |
| | **1,538** | **309** / 1,070 | 11,600 | 9,839 / 11,600 | 4,497 |

- **The first two keep every promise.** They put 55,000 phones, with Pelican's full traffic, on 11 backends and 3 balancers, each on a machine of 4 cores.
  That is Pelican's peak for each backend, and a seventh of it for each balancer. Replies go through the balancers.
- **The `peak-` scenarios break P8.** They put 500,000 phones on 100 backends and 4 balancers, with direct return and photos every 30 minutes, and each fault hits 10 backends at once.
  While a balancer is down the others' links carry about 170,000 packets a second, which is all that they can. The late handovers came as those links queued or dropped packets,
  most of all where a host withheld a balancer's cores. `peak-faults.toml` has passed once, at a6408c1, and `peak-lost-machines.toml` never.
- **A backend needs spare CPU to recover from a silence.** Those that fall silent in `peak-faults.toml` have 1.5 cores or more each.
  Ten that shared one core, half of which they normally use, still had late handovers 2 to 3 s after a pause of 6 s ([the journal](../overload.md#the-third-round-a-crowded-machine-wakes), just before 94899ae).

### Loss inside the fleet

These add 1% loss each way and a 10 ms round trip between all balancers and backends. At f9ffcc3 they broke no promise.

| Scenario | Handovers | Excess p99.9 | Excess max | Late after a loss in the fleet, and so excused by P8 |
|---|---|---|---|---|
| `lossy-fleet.toml`, three runs; replies through the balancers | 29,580 each | 193, 184, 182 | 381, 459, 365 | 2, 1, 1 |
| `peak-lossy-fleet.toml`; direct return, so only the way in is lossy | 395,836 | 179 | 464 | 7 |

## Headroom

Each scenario in `bench/scale/` below gives one balancer and 25 backends their share of Pelican's peak, with 5 times one thing. They ran at
e9b7f47 on one 32-core AMD EPYC guest that had other work, as `homing sim FILE --balancer-threads 6`.

| Scenario | Sessions | Violations | Excess p99 / p99.9 / max | Cores: backends, balancer | Backend bytes a session |
|---|---|---|---|---|---|
| `sessions-5x.toml` | 625,000 | 0 | 135 / 145 / 286 | 4.4, 2.6 | 3,905 |
| `moves-5x.toml` | 125,000 | 0 | 134 / 143 / 428 | 2.8, 1.7 | 4,478 |
| `attack-5x.toml` | 125,000 | 0 | 133 / 142 / 242 | 3.0, 2.0 | 4,651 |

Nothing gives way at that load. 2,000 backends and 64 balancers keep every promise on the [virtual clock](../../docs/simulator.md).

**What gives way first is a link's packet rate,** in a storm under attack. Sessions survive it, but phones repeat what is not answered, and
the traffic about triples. How soon it falls again depends on the link's queue. These are three seeds each of `scenarios/deterministic/saturated-link.toml`
on the virtual clock, at f38b5b5. The links are 60% full in normal times and 120% in the storm; [the journal](../overload.md) has the method.

| The link's queue | Back to normal after the attack ends | Slowest handover |
|---|---|---|
| 100 ms | 8 to 10 s | 12 s |
| 300 ms | 12 to 14 s | 19 s |
| 1 s | 29 to 32 s | 29 s |

Every handover finishes. Keep the queues in front of balancers and backends to 100 ms or less. Nothing sheds load across sessions.

## Sizing

For a million phones with Pelican's traffic, on the socket path, kernel included. Keep room for the loss of a balancer, and for a
storm under attack, which doubles the packets that phones send.

| | Photos every 30 minutes, direct return | Photos every 4 minutes, replies through the balancers |
|---|---|---|
| Measured on | Run 3 above, halved | `pelican-slice.toml` on one machine, times 4 |
| Backend cores | 14; 20 with the default `backend.gather`, at 94899ae | 21; 32 on a busy host |
| Balancer cores | 4.1 | 14; 19 on a busy host |
| Backend memory | 5.2 GB | 4.7 GB |
| From balancers to backends | 1.8 Gbit/s; 470,000 packets/s | 9.3 Gbit/s, by adding the photos' bytes |
| From backends to phones | 1.7 Gbit/s | About the same bytes |

The two columns are from different machines, so do not subtract them. A balancer's memory does not depend on the sessions.
