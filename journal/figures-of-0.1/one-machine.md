# One machine

One 32-core machine runs 2,000,000 phones, 400 backends and 16 balancers with thin traffic, or an eighth of Pelican with all of its traffic.
Both keep every promise and the 200 ms handover bound. [Scale](scale.md) has the runs on many machines.

The machines are AMD EPYC guests with 32 vCPUs and 125 GB. Figures are from commit 23d3220 unless a row names another, and times are in ms.
Cores are CPU seconds a second after the ramp, kernel included. [The journal](../one-machine.md) has every run, the failed ones too.

## An eighth of Pelican

```sh
homing sim scenarios/pelican-slice.toml
```

250,000 sessions on 50 backends and 2 balancers, through the storm, the attack, a rotation and three restarts. These are three runs of each commit,
with default thread counts. No run broke a promise or a session, and each offered all its load.

| Commit and guest | Excess p99 / p99.9 / max | Backend cores | Balancer cores | Simulator cores | Backend bytes a session | Simulator's lateness p99.9: sessions, handshakes |
|---|---|---|---|---|---|---|
| 157798c, on a quiet host | 133 / 143 / 224 | 5.14 | 3.39 | 4.7 | 4,641 | 1, 2 |
| The same guest, its host now busy | 136 / 146 / 276 | 7.89 | 4.60 | 6.9 | 4,777 | 6, 22 |
| | 137 / 148 / 372 | 8.02 | 4.66 | 7.0 | 4,729 | 6, 34 |
| 0d3846c, idle | 134 / 144 / 317 | 5.83 | 3.79 | 5.6 | 4,618 | 3, 6 |
| | 134 / 144 / 347 | 5.92 | 3.83 | 5.6 | 4,624 | 2, 5 |
| | 134 / 143 / 389 | 5.75 | 3.73 | 5.5 | 4,629 | 2, 5 |
| 20a9088, [the baseline](../baseline.md), idle | 452 / **895** / 1,095 | 7.31 | 4.43 | 9.0 | 3,810 | 224 for both |
| | 290 / **925** / 1,094 | 7.40 | 4.37 | 8.9 | 3,825 | 207 |
| | 134 / 144 / 283 | 7.22 | 4.49 | 8.9 | 3,752 | 11 |

Each commit ran on a different guest, so compare them loosely. The busy host withheld 119 and 165 s, and the simulator cost half as much again too.
Against the baseline, the fleet at 0d3846c takes about 18% less CPU and 22% more memory a session. Each commit is driven by its own simulator, and the baseline's
wakes more often, so some of that gain may come from fuller batches. The baseline's two late runs prove nothing about P2 and P8.

The busiest second takes 78 to 88% of the machine. Held to 24 cores by `taskset`, one run at 09e26d9 also passed, with an excess p99.9 of 144.

## Two million sessions

```sh
homing sim bench/scale/one-machine.toml
```

All of Pelican's sessions and nodes, with a tenth of its moves, storm and attack, its rotation and three restarts. The phones connect over 280 s.
Each sends a ping and gets a route update every minute, and takes a photo every 8 hours. The run takes 6 minutes and about 35 GB.

Each column is one run, on a guest that other work shared at a lower priority.

| | Default settings | `--set backend.gather=10ms`, at ac484b3 |
|---|---|---|
| Sessions at the peak; broken; violations | 2,000,000; 0; 0 | 2,000,000; 0; 0 |
| Handovers | 542,487 | 542,445 |
| Excess p50 / p99 / p99.9 / max | 44 / 133 / 142 / 491 | 54 / 144 / 155 / 501 |
| Explicit close p99 / max | 268 / 363 | 309 / 728 |
| Cores: backends, balancers, simulator | 11.0, 4.5, 3.9 | 5.2, 3.3, 3.7 |
| Backend bytes a session | 3,451 | 3,424 |
| Load offered; lateness p99.9 for sessions, handshakes | 100%; 2, 3 | 100%; 5 for both |

Each of the 400 workers gets only a few hundred packets a second, so waking is most of its cost, and a longer
[`backend.gather`](../../docs/configuration.md) halves it. An idle fleet of this size takes 1.3 cores, for its heartbeats.

The limit is the ramp. Connecting in 140 s, at 14,000 handshakes a second, takes 24 cores by its end, and both such runs broke P8 on the shared guest.
More than 2,000,000 sessions have not been tried.

## More handshakes than a backend can take

```sh
homing sim bench/scale/handshake-rush.toml
```

One worker holds 2,000 moving sessions while 36,000 more phones dial within 3 s, about three times as fast as it can take them. The worker serves
its sessions first. Their excess was 95 at p99.9 and 99 at most, with no violation, and every phone had a session 10 s after the rush began.

## A balancer's memory

A balancer keeps no state for a session, and takes about 12 MB for each packet thread at its start. [It does not grow](fleet-faults.md) between 1,000 and 250,000 sessions.
On the way to 2,000,000, the 16 balancers together grew by 0.5 MB.
