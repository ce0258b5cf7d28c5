# Figures from before the proof of 0.3

This was the page of results before the last measurements of 0.3. [The results](../docs/results.md) have the present figures.

Runs on the virtual clock do not depend on the hardware. The others ran on AMD EPYC virtual machines on shared hosts, with no real network
card, where times drift by a third, so compare figures only within a row. A machine has 32 cores unless a section says otherwise. Misses are in bold.
Figures marked § are of today's code. Those marked ‡ were taken between releases 0.2.0 and c18dcb62, without LTO, and [the journal](cost-of-correctness.md) sets the timed ones beside that release's. All others are of that release, or from shortly before it if marked †, and later fixes may have changed them.
The [glossary](../docs/glossary.md) defines *stall* and *excess*.

## Handovers

`bench/handover/run.py target/release/homing` plays each file once with real processes, here on 8 cores. Networks are Wi-Fi (15 to 35 ms, 0.2% loss)
and cellular (40 to 90 ms, 0.5% loss) unless a row says otherwise. The goal is an excess of 200 ms at p99.9. No run broke a promise or a session.

| Situation | File | Moves | Excess p50 / p99 / p99.9, ms |
|---|---|--:|---|
| A storm under attack, a key rotation and restarts | `pelican-small` | 9,469 | 52 / 139 / 147 |
| Phones that are uploading | `mid-upload` | 12,349 | 45 / 137 / 148 |
| After 1 s without coverage, at 2% loss | `outage` | 11,000 | 69 / 74 / 76 |
| From a 600 ms path to one of 60 ms | `slow-old-path` | 10,000 | 70 / 74 / 131 |
| Onto a 20 ms path with 5% loss | `quick-lossy-path` | 10,000 | 30 / 91 / 134 |
| A storm onto standby paths | `standby` | 20,000 | 20 / 34 / 36 |
| No loss and no attack | `race-control` | 13,275 | 46 / 135 / 144 |
| The same, with every packet raced from three forged addresses | `race` | 13,242 | 30 / 85 / 93 |
| 100,000 replays and races a second, from a million addresses | `many-addresses` | 12,365 | 34 / 127 / 140 |
| 100,000 fake handshakes a second | `handshake-flood` | 15,685 | 47 / 137 / 146 |

## Behind a failed node

`scenarios/failures/run.py` plays five seeds on the virtual clock, and `--real` plays one run with real processes, here on 8 cores.
Times are in ms, at p99.9 unless marked. No run broke a promise. At 653945b‡, the failure scenarios met every goal with no violation, `silent-balancers` on five seeds and the others on one.

| Scenario | What is timed | Five seeds | Real | Goal |
|---|---|---|---|---|
| `silent-balancers`, 1 of 16 | Interrupted handovers; pings that met the fault | 424–456; 380–418 | 425; 403 | 500 |
| `one-of-four` | The same | 521–535; 535–547 | 557; 545 | 700 |
| `slow-balancer`, 150 ms each way | The same | 644–657; 395–428 | 516; 418 | 800 |
| `lossy-balancer`, 30% each way | The same | 463–477; 442–462 | 494; 488 | 800 |
| `told-full`, 1 of 16 dies in a full fleet | Pings that met the fault, p99 | 269–273 | 288 | 500 |
| `silent-backends`§, four seeds | The same, p99 and p99.9 | 583–664; 737–773 | | 750; 1,000 |
| The same§ | Photos | 3,420–3,658 | | 5,000 |
| `silent-wifi`, with a standby path | Pings | 565–631 | 624 | 700 |
| `half-vanishes`§, one seed | Pings that met the fault, p99 | 900 | | 5,000 |

In `told-full` a second port meets the dead balancer one time in 16, so the p99.9 is **850 to 900 ms**†. After a backend is killed, its sessions close within
230 ms at p99§ (`homing sim seeds scenarios/fleet/backend-killed.toml`).

When no node fails, trying other ports adds 0.4% to the datagrams of `pelican-slice.toml`†, and 14% at 5% loss†. Sending a move's last repeat by another port adds 0.2% in `stalling-balancers`†.
With BIRD and BFD as the [router](../docs/deployment.md#the-router), `rig/run deploy/router/trial.py` makes each fault three times under 36 stock sessions. On a busy machine§, the longest wait was 0.7 s behind a balancer that was
killed, frozen or lost, 0.6 s behind a dead uplink, 0.4 s behind a lost route, and 3.9 s when a zone was cut off.

## Fading networks

These figures§ are p99. `homing sim seeds scenarios/FILE.toml` gives those on the virtual clock. `rig/run bench/roaming/run.py CASE` gives the real ones, through the Rust courier, the bindings' calls and `homing connect`,
on emulated links, in a debug build on a busy machine, with 30 to 350 samples a row.

| File | What is timed | c18dcb62 | Virtual | Real | Goal |
|---|---|--:|--:|--:|--:|
| `failures/depot-fade` | An update; a ping; a photo, s | 8.3; 1.3; 8.8 | 0.13; 0.20; 1.7 | 0.21; 0.19; 1.7 | 0.3; 0.4; 3 |
| `failures/silent-wifi` | An update, s | 8.4 | 0.13 | 0.14 | 0.3 |
| `fades/large-update` | One of 64 KiB, s | | **0.45** | | 0.41 |
| `fades/edge-of-wifi` | A photo of 2.5 MB, s | 75 | 5.8 | 5.7 | 8 |
| `fades/quiet-rebinding` | An update, s | 19 | 0.14 | 0.19 | 0.3 |
| `fades/sleeping-radio` | An update, s | 19 | 2.2 | 2.4 | 2.5 |
| `fades/healthy-wifi` | Keep-alives, kB an hour, with no cellular byte | | 246 | 229 | 250 |
| `fades/cold-start` | Round trips to the first update | 3.1 | 2.0 | **2.3; 3.3 for `connect`** | 2.1 |
| `tcp/blocked-start` | The same, beyond 250 ms | Never | 5.0 | 4.6; **5.6 for `connect`** | 5 |
| `tcp/cut-flows` | A photo of 250 kB, s | 70 | 2.4 to **2.6** | 1.9 | 2.5 |
| `tcp/policed` | The same | 16 | 1.9 to **3.0** | 1.6 | 2.5 |

On 50 fades and edges that were not tuned on, the slowest of 20 photos took over 1.2 times the best link's time + 2 s on **3 of 25 with a warm standby, and 7 of 25 with a cold one.**
Four cellular traces, which were used in tuning, cost 10 to 17% extra bytes, against a goal of 20. With moves at 15% loss a photo takes 2.4 s, where c18dcb62 takes 3.9.
With Cubic at 0.5% loss, a photo by TCP takes **1.18 times** as long as on a kept TCP connection, and **1.5 times** as long as on a new one. When one balancer of four is dead, 0.4% of phones begin a TCP connection.

`bench/run uploads fades --seeds 200` sets Homing beside the best of 48 settings of noq's multipath for each case. Its p99 is half of noq's or less in **2 to 5 cases of 9,** since noq's varies between runs.
noq wins after a sudden death or a rebinding, with 4 to 10 keep-alives a second. With at most one a second, it is 9 of 9.

## Bridges

`bench/run bridge`§ gives the same clients to one thread of a bridge and one worker of nginx 1.22's stream proxy with TLS, on loopback, with the kernel's time included. These are medians of three runs in turn.

| | Bridge | nginx | nginx with 128 kB buffers |
|---|--:|--:|--:|
| Uploads; downloads, Gbit/s | 8.6; 7.1 | 4.7; 4.8 | 7.7; 4.2 |
| Echoes of 100 bytes a second | 83,000 | 24,000 | 25,000 |
| Handshakes a second | 3,800 | 1,400 | 1,400 |
| An idle phone, kB, besides about 5 in the kernel | 4.1 | 39 | 30 |

It held 19,800 idle phones, which is all that the machine's limit on open files allows. **100,000 have not been run.**

## Overload

These figures§ are from the virtual clock, over three seeds unless a row says otherwise. The first three rows overload one balancer thread of 4,000 datagrams a second, and `scenarios/failures/run.py` plays the named files.

| Case | Measured | Goal |
|---|---|---|
| Pings at ten times capacity: bystanders' moves, p99 | 161–171 ms | 250 ms |
| Moves at ten times: datagrams | 291,000–298,000 | 300,000 |
| Handshakes at four times: those started | **96,000–99,000** | 45,000 |
| Photos under a flood of half the capacity, over those of half a balancer: handshakes; replays | 94–102%; **63–68%** | 90% |
| `zone-loss`, ten new seeds: excess, p99.9; photos, p99 | 201–**408** ms, and seven meet it; 18–**23** s | 300 ms; 20 s |
| `carrier-returns`: the returning phones' p99; bystanders' p99.9 | **2.0–2.6 s**; 185–242 ms | 1.2 s; 400 ms |
| `saturated-link`, once it has filled: time to clear a queue of 100 ms; of 1 s | **3–14 s; 9–10 s** | 2.1 s; 3 s |

`bench/overload/run.py` holds one real node to about a tenth of a core, finds its peak in one kind of load, and offers two, four and ten times that. The goal is 90% of the peak, and 75% at ten times.
**That has not been shown.** At four times, a balancer stored 92 to 95% of its peak of photos, and a worker 55 to 87%. Under a CPU quota nodes did 14 to 69%, and one session broke.
Repeats differed up to tenfold, since 16 ran at once. [The journal](credit.md#real-processes) has every run.

## Growth

In `homing sim scenarios/doubling.toml`§, four backends become eight under 4,000 phones. Five minutes later each held 478 to 517 sessions, after 2,464 had moved, and none of 9,959 photos restarted. That is one run of real processes.

## At scale

The files are in `bench/scale/`, and were played with `homing sim play` on 58 virtual machines with 400 cores. Each machine carries about 170,000 packets
or 1 Gbit a second. The router takes 10 s to fail over. The numbers of runs were fixed beforehand, and times are in ms.

| | 2,000,000 phones, three runs | 600,000 phones with all their photos | Goal |
|---|---|---|---|
| File | `pelican-slow-router`, with direct return | `all-photos`, with default settings | |
| Broken sessions; unfinished photos | None | None | 0 |
| Excess, p50 | 71; 71; 71 | 77 | |
| Excess, p99.9 | 190; **216; 948** | **210** | 200 |
| The same with interrupted moves | 199; 234; **947** | 226 | 400 |
| Late handovers that are the product's | **4; 5; 2** of 4.06 million | 0 of 933,479 | 0 |
| Late ones that met a stalled or lossy link | 86; 911; 10,014 | 15 | |
| The share of all times and ways that had such trouble | 0.9%; 3.3%; 4.7% | 1.7% | |
| Handovers with an excess over 200 | 1,916; 6,720; 27,914 | 1,881 | |
| Those of them that met no trouble | 126; 503; 211 | 1,421 | |
| A ping, p50 and p99 | 105; 177–220 | 111; 216 | |
| A ping that met a fault, p50, p99 and p99.9 | 236–237; 506–537; **1,000–1,127** | 272; **776; 1,104** | 500 behind a balancer |
| Photos, p99 | 1,938; 2,165; 2,507 | 1,697 | |

![Stall and excess by percentile, in the second run of two million phones](handovers.svg)

At two million phones the tail comes from the links. In the third run's storm, the balancers' machines dropped 400,000 packets at their network cards, and two sessions went unanswered long enough to count against P4.
Each of the product's late handovers that was read had lost packets inside the fleet. Balancers' own sockets dropped 18,000 to 54,000 packets in a run, in bursts, and in some of those a balancer was shedding.
With all photos, the miss is the bulk of the delay and not a tail. [The journal](two-million-with-failures.md) has the evidence.

For sizing with default settings, these are the means of the run with all photos. The second column is scaled up and was not measured.

| | 600,000 phones | 2,000,000 phones |
|---|--:|--:|
| Cores of backends; of balancers | 13.0; 8.5 | 43; 28 |
| Backends' memory for sessions | 3.2 GB | 10.5 GB |
| Traffic in; out | 5.1; 1.0 Gbit/s | 17; 3.4 Gbit/s |

In `third-lost`, 750,000 phones lose a third of the fleet in silence, under a flood. No session broke in either run, and no late handover was the product's.

| | Release 0.1 | Two runs | Goal |
|---|---|---|---|
| Survivors' excess, p99 | 41,000 | 162; 181 | 500 |
| A ping that met the fault, p99 | 67,000 | 10,519; 10,568 | 15,000 |
| Sessions unanswered for three packets (P4), in the seconds after the fault | | **26; 54** | 0 |

No close was late, but the simulator ran too late there to prove P2.

In `store-and-dispatch`, 10,000 phones use Garage and NATS on machines of their own, through power losses, pauses, partitions and destroyed machines.
No violation was seen in either run, though the simulator ran too late in the second to prove P2 and P8. All 3,088 and 3,078 photos with a receipt read back whole, and none of 84,857 updates was read twice or out of order.
About 2,000 more photos were still waiting for the store when each run ended. A ping took 1.2 s at p99, and 1.3 s if it met a fault.

## Random scenarios and the audit

`scenarios/sweep` plays random fleets and faults. Of 216,000 plain and 288,000 dense seeds§, **20 broke a promise.** Three of those pass now, and [the journal](failing-seeds.md) lists every range and failure.

Each of [the audit](../docs/contributing.md#checks-from-outside)'s 20 usual stories passed its checks in a short run shortly before 8bf6941b, and two of them upgrade a fleet of c18dcb62 under load. The full form has not been run on today's code.
Shortly before c18dcb62 it passed 18 stories of 22, and [the journal](bugs/full-audit-fails-four-stories.md) has the failures.

## Photos on bad links

`bench/run uploads` runs on the virtual clock, checks every byte, and ends with a verdict on each goal. Times are p50/p99 in seconds until the receipt, over 400 seeds at
250 kB and 100 at 2.5 MB. A *warm* session sent 250 kB ten seconds earlier. The floor knows the rate, and resends each loss a round trip
later. The best peer is the least time of quinn 0.11 (Cubic and BBR) and noq 1.7 (BBRv3), cold or warm. Links carry 5 Mbit/s unless marked.
Echoes are p50/p99 in ms during the upload.

| Photo | Round trip, loss | Floor | Best peer | Release 0.1, cold | Homing, cold | Homing, warm | Echo: release; Homing |
|---|---|---|---|---|---|---|---|
| 250 kB | 65 ms, 0.5% | 0.48/0.55 | 0.48/0.61 | 0.64/1.21 | 0.57/0.65 | 0.49/0.58 | 87/196; 69/80 |
| | 65 ms, 7% | 0.56/0.70 | 0.59/0.99 | 2.29/3.95 | 0.67/0.98 | 0.59/0.78 | 65/348; 68/185 |
| | 350 ms, 7% | 1.20/1.94 | 1.38/3.14 | 9.02/16.31 | 1.53/3.36 | 1.15/1.87 | 382/1253; 350/801 |
| | 700 ms, 3.5% | 1.79/3.04 | 1.89/3.99 | 10.03/20.92 | 2.55/6.31 | 1.83/2.44 | 700/2101; 700/1431 |
| | 65 ms, jitter 100 ms | 0.62/0.67 | 0.64/0.69 | 3.72/10.72 | 1.33/3.30 | 0.66/1.46 | 181/254; 199/304 |
| | 25 ms, 0.2%, 20 Mbit/s | 0.13/0.15 | 0.13/0.15 | 0.21/0.42 | 0.19/0.22 | 0.13/0.16 | 25/41; 27/31 |
| 2.5 MB | 65 ms, 0.5% | 4.25/4.32 | 4.34/4.53 | 5.26/7.21 | 4.40/4.54 | 4.32/4.51 | 80/196; 71/84 |
| | 65 ms, 7% | 4.60/4.72 | 4.72/5.43 | 27.66/32.91 | 5.01/5.45 | 4.91/5.30 | 65/333; 70/149 |
| | 350 ms, 7% | 5.28/5.84 | 5.91/7.25 | 112.81/133.17 | 5.93/7.27 | 5.50/6.99 | 401/1301; 353/625 |
| | 700 ms, 3.5% | 5.68/6.91 | 7.72/9.64 | 127.48/158.81 | 6.52/10.78 | 5.80/7.48 | 700/2110; 702/1226 |
| | 65 ms, jitter 100 ms | 4.36/4.42 | 4.39/4.43 | 89.18/104.41 | 5.25/7.62 | 4.54/7.51 | 178/253; 237/387 |
| | 25 ms, 0.2%, 20 Mbit/s | 1.07/1.09 | 1.07/1.20 | 1.23/1.72 | 1.15/1.19 | 1.09/1.12 | 35/131; 31/66 |

Sixteen random links were not tuned on. These are their geometric means for 2.5 MB.

| Sender | Time over floor: cold, warm | Bytes over photo (worst) | An echo meanwhile, p50/p99 ms |
|---|---|---|---|
| Homing | 1.79, 1.62 | 1.09 (1.26) | 87/235 |
| Release 0.1 | 4.26, 4.17 | 1.11 (1.43) | 90/329 |
| quinn Cubic | 2.18, 1.65 | 1.11 (1.36) | 171/607 |
| quinn BBR | 1.32, 1.29 | 1.51 (3.62) | 190/749 |
| noq BBRv3 | 1.77, 1.46 | 1.10 (1.29) | 125/542 |

The goals for speed are met in every cell of the grid, at no more than 1.19 times a photo's bytes.

**An echo's p99 is over the release's in the four cells with jitter,** where a full link's floor (180 and 258 ms) is already the release's figure. **Its median is over
the release's in 13 cells of 20,** by up to 6 ms without jitter and 59 ms with it, since the release left those links mostly idle. On three links with queues of 15 ms or less, a photo costs
**1.26 to 1.38 times its bytes,** and the goal is 1.25.

These figures§ are for a transfer across a move, and for links that are narrow, reorder or grow longer.

| What | Command | c18dcb62 | Today |
|---|---|---|---|
| Photos that were late after a move, in 825 moves | `homing sim seeds scenarios/handover/fast-to-slow.toml` | 109 | 0 |
| 2.5 MB after the round trip rises: median over the floor; worst p99 | `bench/run uploads odd-held-out --draw 8 --only before` | 10.0; 141 s | 2.6; 22 s |
| 2.5 MB with half of the packets held for 50 ms | `bench/run uploads odd` | 12.6 s | 1.5 s |
| Bytes over the photo's, behind a policer of 64 kbit/s: cold; warm | The same | 22; 22 | 1.72; 1.36 |
| The least share of any run on a shared link, where the goal is 0.5 | `bench/run uploads fairness` | 0.57 | **0.49** |

## Photo stores

`rig/run bench/store/run.py`§ ran on a quiet machine, without LTO. One backend takes photos of 100 to 400 kB, and the bare client is `object_store` with a writer for each phone and the same checksum.
Garage has three nodes, three copies and fsync, all on one disk. These are medians of three runs, or two for MinIO.

| Store | Phones | Bare, photos/s | Backend, photos/s | Share | Backend's CPU, ms a photo |
|---|--:|--:|--:|--:|--:|
| Folder | 192 | 5,672 | 3,789 | **0.67** | 2.6 |
| MinIO | 64 | 1,056 | 1,124 | 1.06 | 2.5 |
| Garage | 64 | 100 | 93 | 0.92, or **0.86** in runs of 3 s | 3.2 |

A receipt takes one request to the bucket. The goal is a share of 0.9. In a folder, a bare client that also hashes each photo and syncs its second name reaches only 0.81.
Through crashes and drains, `scenarios/failures/slow-photos.toml`§ sends 1.07 times its photos' bytes with a p99 of 90 s, where c18dcb62 took 1.62 and 170.

Through four pairs of faults on Garage and backends (`crates/homing-store/e2e/faults.py`), each of 581 deliveries had exactly one receipt and read back whole, though 293 were raced. The simulation of the rules passed 10,000 seeds.

## The ledger

`rig/run crates/homing-ledger/e2e/failovers.py` made 20 failovers with a synchronous standby, under 1,000 photos a second from 32 backends§. All 27,185 answers were right, and events had no gap.
A control with a stale asynchronous standby lost 1,167 receipts, which the check and the backends both noticed.

`rig/run bench/ledger/run.py` gives PostgreSQL 15 and its synchronous standby 20 million rows, on one disk. 400 backends renew leases and claim receipts, a tenth of them for eight drivers.
With the manual's settings, three runs§ of 20 s on a quiet machine carried about 8,460 receipts a second on under 10 cores, with a p99 of 16, 14 and 12 ms against a goal of 250. Every answer was right.
Two parts carried 16,891 a second with a p99 of 210 ms, in one run with 4 million rows.
Five times the target takes eight parts. The busiest would have 2,000 backends' leases and 5,200 receipts a second. With all joining an empty ledger at once, its p99 was 25, 69 and **921** ms in three runs, on 13 cores. Every answer was right, though 2,500 to 19,000 requests had to be repeated.
No larger ledger, and no delay between zones, has been measured.

## Dispatch

`bench/dispatch/run --phones 250000 --seconds 15` ran three times on loopback without LTO, and three more with `--via`. Eight backends and three
NATS 2.9.10 servers carry 41,700 updates of 1 kB and 25,000 pings a second. What NATS adds is an update's p99 less that of an echo on the same sessions.

| | By name | With `via` |
|---|--:|--:|
| NATS adds, p99; the goal is 10 ms | 6.5, 9.0, 6.6 ms | 4.4, 4.2, 4.4 ms |
| The same, with one server killed | 8.5, 8.9, 7.2 ms | 4.7, 4.4, 4.6 ms |
| Pings lost to that kill, of 400,000 | 281–441 | 191–292 |
| Cores of NATS; of backends, for dispatch | 7.3–8.0; 3.9–4.0 | 4.3–4.5; 1.8–1.9 |
| Memory of the largest server | 143–150 MB | 110–114 MB |

With `--seconds 10`§, NATS added 6.5, 6.5 and 6.7 ms by name, and 7.2, 6.8 and **20.9** with one server killed. In turn with those runs, c18dcb62 took 7.1 to 8.2 ms and 6.8 to 8.7.

No update was lost, repeated or reordered. The goal needs whole cores: the host withheld 1.8 in the slowest run, and [more makes it far worse](dispatch.md#a-regression-that-was-the-machine).
With `--phones 100000 --seconds 5`, three runs‡ heard a ping after 8.7 ms at p50 and 15 ms at p99, and NATS added 5.3 to 5.5 ms to an update.
Two million phones were not run. Expect them to need 64 cores on about 24 such servers, since NATS 2.9 has one connection between each pair.

| Under faults§ | Measured | Command |
|---|---|---|
| Answers are exact again after a balancer and a backend vanish | 10.0 s | `faults/run --verbose replaced-machines-need-no-command` |
| A hung backend swallows requests for | 5.0 s | `faults/run --verbose hung-backend-swallows-requests` |
| The ledger hangs for 600 s | No session ended, and no update or ping failed | `OUTAGE_S=600 faults/run ledger-outage-stops-no-session` |
| Random faults on a virtual clock | No false answer among 13.4 million | `SEEDS=10000..40000 cargo test -p homing-dispatch every_answer` |

The recorder ran eleven scenarios in 16 runs§, with 390 phones, on a busy machine, and found no false answer and no wrong receipt.
In zone cuts, **NATS 2.9.10 twice lost events that it had acknowledged,** and **a backend that was killed during the cut lost the arrivals and departures that it held.** [The journal](recording-the-ledger.md) has each run.

### Photos' events

`rig/run bench/events/run.py --backends 20 --seconds 20`§ commits 8,300 events a second into PostgreSQL with a synchronous standby, and kills the relay halfway. These are three runs each, on a shared 32-core machine with a load of 42 to 72, built without LTO.
Every event came, and with no stream in order. The wait is from commit to subscriber.

| | No stream | A stream of three replicas |
|---|---|---|
| Wait at p50 | 24 to 33 ms | 22 to 64 ms |
| Wait at p99 | 45 to 110 ms | 35 to 231 ms |
| The same, for eight drivers with 100 events a second each | 44 to 107 ms | 37 to 903 ms |
| Cores of the relay's backend | 0.11 | 0.14 to 0.16 |
| Longest wait when the relay is killed | 2.1 to 3.1 s | 2.0 to 2.2 s |

## An idle phone

`rig/run crates/homing-mobile/e2e/idle.py` watched the courier for 240 s after one photo†, on x86-64 Linux and not on a phone. The library is 4.02 MB§.

| | One network | With a standby |
|---|--:|--:|
| Wake-ups an hour | 990 | 2,115 |
| Datagrams an hour, sent and received | 180 and 180 | 900 and 420 |
| IP bytes an hour | 22 kB | 101 kB |
| Private memory | 3.8 MB | 3.9 MB |

## Backends

`bench/run backend --sessions 6000 --load-threads 4 --seconds 1`§ times one worker beside quinn 0.11, s2n-quic 1.91 and quiche 0.30, on loopback and with the kernel's time
included. These are medians of three rounds on a busy machine, with thin LTO.

| | Alone | In a fleet | Best peer | Alone over the peer | Goal |
|---|--:|--:|--:|--:|--:|
| Bytes for an idle session | **4,646** | 4,578 | 18,700 | 0.25 | 3,500 bytes |
| Echo at 10,000 a second, µs | 31.9 | 12.1 | 42.9 | 0.74 | |
| Its median delay, ms | 0.103 | 4.4 | 0.104 | 1.0 | 1.2 |
| Move and echo, µs | 71.5 | 35.8 | 89.1 | **0.80** | 0.4 |
| Upload, ms per MB; with GSO | 1.94; 1.35 | 1.57; 1.50 | 1.94; 1.70 | **1.0; 0.79** | 0.5 |
| Full handshake, µs, of which TLS needs about 63 | 180 | 194 | 269 | **0.67** | 0.65 |

In a fleet, packets are left to gather, which saves CPU and adds the delay.

`homing sim scenarios/pelican-slice.toml` has 250,000 phones, and its floor is about 1.5 cores. It ran three times§ in turn with c18dcb62, without LTO. In the first two runs the simulator filled the machine and ran late, and **the first broke P8 and P12.**

| | c18dcb62 | Today | Goal |
|---|---|---|---|
| Cores of balancers and backends | 9.4, 8.3, 7.9 | **9.2, 7.3, 6.9** | 0.55 times |
| Excess at p99.9, ms | 155, 149, 148 | **2,355, 198, 150.4** | 150 |
| A close at p99, ms | 636, 628, 616 | 176, 248, 220 | 350 |
| A ping that met a fault at p99, ms | 956, 962, 913 | 1,107, 717, 657 | |
| A photo at p99, ms | 2,195, 1,768, 1,612 | 8,675, 1,564, 1,356 | |
| Failed handshakes, thousands | 89, 40, 23 | 151, 33, 3 | |
| Backend bytes a session | 4,753, 4,689, 4,654 | 5,746, 5,015, 4,974 | |

## Balancers

`bench/balancer/run --measures peak` gives thousands of packets a second on one core, over veth, for 20,000 sessions
([the full method](figures-of-0.1/performance-balancer.md)). These are medians of three rounds on a busy machine†, built without LTO. Neither peer keeps a session through a move.

| Packet | nginx 1.22 | Homing, sockets | nftables | Homing, XDP |
|---|--:|--:|--:|--:|
| 100 bytes | 75 | 140 | 337 | 1,710 |
| 1,200 bytes | 64 | 109 | 365 | 1,008 |

Side by side, **sockets forward about a quarter less than release 0.1:** 128 against 164 at 100 bytes, and 109 against 152 at 1,200.
The likely cause is the short queue that a full thread keeps, which leaves fewer packets to batch.

With `bench/scale/heartbeats.py`§, one real balancer hears 2,000 idle backends of 8 workers, among 80 balancers, on **0.25 of a core,** where the goal is 0.2. That was on a shared machine, without LTO.
It is right at once after a pause of 1 or 5 s, and `homing status` answers within 0.2 s.

## Gateways and named services

These are medians of three runs§ of `bench/run gateway`, without LTO. Each gateway has one thread, on loopback, and Homing's also pass a balancer. Every byte is checked.
The named services' uploads are from a busy machine, where forwarding gave 347.

| | Small requests a second, 5,000 sessions | Peak MB | One request alone, ms | Download; upload, MB/s |
|---|--:|--:|--:|--:|
| Direct TCP, unencrypted | 137,855 | | 0.14 | 9,995; 9,619 |
| Forwarding | 22,297 | 75 | 0.42 | 363; 481 |
| A named service, by TCP | 21,193 | 88 | 0.41 | 372; 326 |
| By HTTP/1.1 | 20,185 | 91 | 0.42 | 352; 330 |
| By HTTP/2 | 18,678 | 164 | 0.49 | 361; 303 |
| The HTTP/3 gateway | 16,297 | 80 | 0.43 | 354; 488 |
| The same in release 0.2.0 | 13,174 | 97 | 0.45 | 378; 473 |
| Caddy 2.11, HTTP/3 | 3,295 | 579 | 0.49 | 267; 238 |

`SCRIPTS=timing crates/homing-mobile/e2e/run LANGUAGE`§ times the bindings against nginx, on Linux. These are medians of three rounds on a busy machine.

| | Small request, µs | On a new connection, µs | 20 MB up; down, ms |
|---|--:|--:|--:|
| OkHttp, directly and without TLS | 44 | 131 | 87; 34 |
| Through Caddy, with TLS | 302 | 3,024 | 226; 137 |
| Over the session | 335 | 1,141 | 273; 167 |
| URLSession, directly | 799 | | 87; 52 |
| Over the session | 1,250 | | 280; 102 |
