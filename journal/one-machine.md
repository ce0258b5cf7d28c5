# Pelican on one machine

## The problem

`pelican-slice.toml` passed or failed with the host's mood: its excess p99.9 was 145, 159, 736 and 1,001 ms in four runs. With 400 backends and
16 balancers, the ramp to 2,000,000 sessions collapsed, and so did one to 800,000. Neither had been profiled.

Profiles are `perf record -a` on a 32-vCPU AMD EPYC guest. A cache miss there costs 510 ns in small pages and 300 ns in huge ones. The first touch of
memory that the host has not backed costs 2.7 s a gigabyte, up to 8 ms at a time.

## What we found

| Finding | Evidence | What was done |
|---|---|---|
| The slice's tail came from its ramp | Its slowest handovers were at 18 s. The 16 shards took 10 cores then, against 6.3 later, so a host 1.6 times slower saturates them | A late shard puts off handshakes. Up to 24 shards on 32 cores |
| A worker served handshakes and sessions in the order of arrival | `handshake-rush.toml`: 1,634 violations, excess p99.9 2,372 ms, and 83,898 datagrams dropped at the worker's socket | First packets wait in a bounded queue until the socket is empty: no violation, and 96 ms |
| Every shard's tables doubled at once | Handovers stalled for 1 s at 1,835,000 sessions, which is 7/8 of 131,072 for each of 16 shards | Tables get their size before time 0 |
| Thinly loaded workers pay for waking, not for packets | 400 workers took 6.7 cores at 575,000 sessions, and the top symbols were the scheduler's and `epoll_wait` | `backend.gather`. At 2,000,000 sessions, 10 ms takes the backends from 11.5 to 5.2 cores and adds 13 ms to the tail, in one run each at nearby commits |
| An idle fleet is cheap | 400 backends took 0.45 cores and 16 balancers 0.86, for 12,800 heartbeats a second | Nothing |
| Handshakes are a third of the ramp's peak | At 14,000 a second, about 4.5 cores at the phones and as many at the workers. ECDSA verification and X25519 lead; ML-KEM is about a tenth | The ramp to 2,000,000 takes 280 s |

Overload fed itself because a late handshake times out and starts again, at both ends, while the sessions behind it probe. With handshakes served
last at both ends, the excess waits or is dropped before any cryptography.

## Options

| Option | Result | Kept |
|---|---|---|
| Drop first packets while the worker is behind | Not built. A burst on an idle worker would cost its phones a timeout, where a queue costs them milliseconds | No |
| Queue every first packet, Retry included | It let forged first packets crowd out real ones on a busy worker. Retry is now decided on entry | Mended |
| Prefetch the phones of each batch of arrivals, and the checkers' records | An eighth of the slice, side by side: 0.8 to 0.7 cores | Yes |
| Map the shards' memory beforehand, in huge pages | No change at that size, to one decimal. It takes 24 GB of first touches out of the ramp to 2,000,000 | Yes |
| Pin each shard to a core | Lateness p99.9 275 ms, against 5 | No |
| `SCHED_BATCH` or `nice` for backends; twice the shards | Eight overloaded runs of 8 cores each gave excess p99.9 from 347 to 1,076 ms, in no order | No |
| Verify the certificate chain once for each shard | Not built. By the profile it would save 0.9 of 21 cores, and phones would no longer run the real client | No |

What is left of a shard's profile is flat: a third is the kernel, and no function takes over 7%.

## Wrong guesses

- That heartbeats mattered, or the photo store. The simulator's photos are checked and dropped unless it is told to store them.
- That `nice` on the backends was ruinous. In eight earlier runs our script gave the balancers whatever it gave the backends, and the balancers dropped up to 1.2 million datagrams.
- That work at idle priority would give way to a run. With scheduler autogroups it yields only within its own session: compilers took 10 cores from
  the first run below. Later runs on the shared guest raised their own group's priority, and other work still took 3 to 17 cores.
- That 2,000,000 sessions needed a longer `gather`. With the 280 s ramp they do not.

## Every run

Times are in ms. Lateness is the simulator's, at p99.9; before 09e26d9 it includes the handshakes put off. No session broke in any run.

### The slice

| Commit | Machine | Excess p99.9 | Violations | Lateness | Cores: backends, balancers, simulator | Note |
|---|---|---|---|---|---|---|
| 03ee914 | Shared | 3,027 | P8: 2,133 | 4,731 | 6.6, 3.6, 6.8 | 72% of the load offered |
| 935332f | Shared | 145 | 0 | 9 | 6.7, 3.4, 5.4 | |
| 03ee914 | Idle | 147, 472, 552 | 0 | 12, 136, 148 | 5.9 to 6.1, 3.7 to 3.8, 5.7 to 6.1 | The host withheld 46, 33 and 50 s |
| 4d18981 | The same, in turn | 145, 146, 144 | 0 | 14, 64, 6 | 5.7 to 6.1, 3.6 to 3.8, 4.8 to 5.3 | The host withheld 58, 116 and 7 s. The second run was too late to prove P2 and P8, which led to 09e26d9 |
| 09e26d9 | Shared | 144 | 0 | 5 | 5.5, 3.0, 4.8 | |
| 09e26d9 | Shared, on 24 of its cores | 144 | 0 | 6 | 4.7, 2.5, 4.1 | |
| 20a9088 | Idle | 895, 925, 144 | 0 | 224, 207, 11 | 7.2 to 7.4, 4.4 to 4.5, 8.9 to 9.0 | The host withheld 65, 101 and 28 s |
| 23d3220 | The same, in turn | 145, 144, 144 | 0 | 3, 4, 3 | 6.2 to 6.4, 3.8 to 3.9, 5.8 to 6.0 | The host withheld 31, 16 and 20 s |

### 400 backends and 16 balancers, on the shared guest

| Commit | Sessions; ramp; `gather` | Excess p99.9 | Violations | Lateness | Note |
|---|---|---|---|---|---|
| 03ee914 | 575,000; 40 s; 1 ms | 309 | 0 | 75 | No events in this or the next two rows |
| about f4fb1aa | 575,000; 40 s; 8 ms | 522 | 0 | 143 | The shards were starved either way |
| about 935332f | 280,000; 20 s; 1 ms | 137, 166, 142, 137 | 0 | 5, 275, 88, 5 | As is; pinned; 32 shards; `SCHED_BATCH` |
| 935332f | 2,000,000; 140 s; 10 ms | 162 | P8: 6 | 18 | One balancer's thread stalled for 0.2 s, on a full machine. The tables doubled at 127 s |
| e9cb192 | 2,000,000; 140 s; 10 ms | 1,324 | P8: 169 | 5,116 | The machine was full from 95 s, with other work on it, and 84.5% of the load was offered. All violations came between 116 and 126 s |
| ac484b3 | 2,000,000; 280 s; 10 ms | 155 | 0 | 5 | |
| 09e26d9 | 2,000,000; 280 s; 1 ms | 142 | 0 | 2 | |
| 23d3220 | 2,000,000; 280 s; 1 ms | 142 | 0 | 2 | |

The 140 s ramp has never passed. Its end takes 24 cores, and we had no idle machine to try it on.

### Smaller runs

| Run | Commit | Outcome |
|---|---|---|
| `handshake-rush.toml` | 03ee914 | P4: 37, P8: 1,597; excess p99.9 2,372 |
| | about f4fb1aa; 23d3220 | No violation; 96 and 95 |
| A balancer's peak memory at 1,000 and 250,000 sessions | 09e26d9; 23d3220 | 20.1 and 23.1 MB; 19.7 and 22.9 MB |

## The last runs

At 92ab851, on the idle guest, `pelican-slice.toml` and `no-loss.toml` each ran once with no violation: excess p99.9 143 and 144 ms, and the simulator 1 ms late.
At 206c92d `no-loss.toml` had given 147, 400, 462 and 508 ms, with the simulator 8 to 132 ms late.

The slice, three runs of each commit, none with a violation. 03ee914 and 0d3846c ran in turn on one idle guest.

| Commit | Excess p99.9 | Backend cores | Balancer cores | Backend bytes a session | Note |
|---|---|---|---|---|---|
| 23d3220 | 145, 144, 144 | 6.40, 6.18, 6.25 | 3.87, 3.79, 3.80 | 4,261, 4,227, 4,232 | An earlier idle guest |
| 03ee914 | 977, 146, 145 | 6.35, 6.44, 5.92 | 3.83, 3.83, 3.62 | 4,172, 4,158, 4,095 | In the first, the host withheld 42 s and the simulator ran 280 ms late |
| 0d3846c | 144, 144, 143 | 5.83, 5.92, 5.75 | 3.79, 3.83, 3.73 | 4,618, 4,624, 4,629 | Our guess for the memory is the session table's huge pages, which grow by 2 MB |
| f9ffcc3 | 146, 145, 144 | 7.91, 7.87, 8.08 | 4.66, 4.61, 4.66 | 4,738, 4,719, 4,692 | Another guest, on a busy host. No older commit ran beside it |
| 157798c | 143, 146, 148 | 5.14, 7.89, 8.02 | 3.39, 4.60, 4.66 | 4,641, 4,777, 4,729 | Another guest. Its host withheld 1, 119 and 165 s |
