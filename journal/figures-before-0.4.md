# Figures before 0.4

This is the page of results as it stood shortly before release 0.4.0, with every method and worse run. [The release's own figures](release-0.4-figures.md) replace it.

These figures were taken as 0.3.0 was built, so not all are of its last commit, and they do not include [what later fixes cost](costs-of-the-bug-round.md), such as [slower uploads by HTTP](measuring-the-bug-round.md).
c18dcb62 is the release before 0.3.0, and [the journal](figures-before-the-proof.md) has the figures of older releases, with their misses.
Runs on the virtual clock do not depend on the hardware. The others ran on virtual machines on shared hosts, with no real network
card, where times drift by a third, so compare figures only within a row. Machines have 32 AMD EPYC cores unless noted. Misses are in bold.

## Handovers

`homing sim scenarios/pelican-slice.toml`, *the slice*, moves 250,000 phones on real processes. These are three runs each, in turn on a quiet machine of 32 cores, with fat LTO. Each offered all of its load and broke no promise.

| In the slice | cf46680e | 219d3827 | Goal |
|---|--:|--:|--:|
| A handover's [excess](../docs/glossary.md) at p99.9, ms | 149 to 150 | **151, 152 and 152** | 150 |
| An update at p99, ms | 3,965 to 3,979 | 171, 169 and 175 | 200 |
| At p99.9 | 8,098 to 8,118 | 770, 767 and 769 | 1,000 |
| From a crash to the next session at p99, s | | 1.29, 1.45 and 1.36 | 1.5 |
| At p99.9 | | 7.5, 8.2 and 9.2 | |
| A photo at p99, ms | 1,361 to 1,373 | 1,369, 1,463 and 1,358 | |
| Backends' cores | 4.2 to 4.3 | **3.3 to 3.5** | Half |
| Balancers' cores | 2.2 to 2.3 | **3.1 to 3.2** | |

[Watches](../docs/watches.md) bring the updates' gain, and nearly double the datagrams that reach balancers. In the second run, the balancers' full sockets dropped 74,000 of 32 million.
Each commit ran its own simulator, and the newer shows its balancers as one public address. [With an address each](watches.md#the-slice-on-real-processes), a killed one's phones wait for the router, and updates took about 700 ms at p99.

## Behind a failed node

`scenarios/failures/run.py` uses the virtual clock, and no run of the two scenarios below broke a promise. On four seeds of `silent-backends`, pings that met the fault took 583–664 ms at p99 and 737–773 at p99.9, against goals of 750 and 1,000.
Photos took 3,420–3,658 at p99.9, against 5,000. On one seed of `half-vanishes`, such pings took 900 at p99, against 5,000.

After a backend is killed, its sessions close within 230 ms at p99 (`homing sim seeds scenarios/fleet/backend-killed.toml`).

With BIRD and BFD as the [router](../docs/deployment.md#the-router), `rig/run deploy/router/trial.py` makes each fault three times under 36 stock sessions. On a busy machine, the longest wait was 0.7 s behind a balancer that was
killed, frozen or lost, 0.6 s behind a dead uplink, 0.4 s behind a lost route, and 3.9 s when a zone was cut off.

## Fading networks

`homing sim seeds scenarios/FILE.toml` gives each p99 on the virtual clock. `rig/run bench/roaming/run.py CASE` gives the real ones, through the Rust courier, the bindings' calls and `homing connect`,
on emulated links, in a debug build on a busy machine, with 30 to 350 samples a row.

| File | What is timed | c18dcb62 | Virtual | Real | Goal |
|---|---|--:|--:|--:|--:|
| `failures/depot-fade` | An update; a ping; a photo, s | 8.3; 1.3; 8.8 | 0.13; 0.19; 1.6 | 0.21; 0.19; 1.7 | 0.3; 0.4; 3 |
| `failures/silent-wifi` | An update, s | 8.4 | 0.13 | 0.14 | 0.3 |
| `fades/large-update` | One of 64 KiB, s | | **0.411 to 0.45** | | 0.41 |
| `fades/edge-of-wifi` | A photo of 2.5 MB, s | 75 | 6.2 | 5.7 | 8 |
| `fades/quiet-rebinding` | An update, s | 19 | 0.13 | 0.19 | 0.3 |
| `fades/sleeping-radio` | An update, s | 19 | 2.2 | 2.4 | 2.5 |
| `fades/healthy-wifi` | Keep-alives, kB an hour, with no cellular byte | | 246 | 229 | 250 |
| `fades/cold-start` | Round trips to the first update | 3.1 | 2.0 | **2.3; 3.3 for `connect`** | 2.1 |
| `tcp/blocked-start` | The same, beyond 250 ms | Never | 5.0 | 4.6; **5.6 for `connect`** | 5 |
| `tcp/cut-flows` | A photo of 250 kB, s | 70 | 2.4 to **2.6** | 1.9 | 2.5 |
| `tcp/policed` | The same | 16 | 1.9 to **3.0** | 1.6 | 2.5 |

`tcp/cut-flows` misses its goal on 4 seeds of 16. At a round trip of 110 ms, a phone's first photo behind such a firewall takes **2.9 s** at p99 (`faults/run cut-flow-slows-the-first-photo`), and took **3.6 s** in an earlier run.

`scenarios/fades/draw.py --first 5000 --count 150` draws links that were not tuned on. The slowest of 20 photos took over 1.2 times its bare time on cellular + 2 s on **17 of 150 with a warm standby, and 35 with a cold one.**
Four cellular traces, which were used in tuning, cost 10 to 17% extra bytes, against a goal of 20. With moves at 15% loss a photo takes 2.4 s, where c18dcb62 takes 3.9.
With Cubic at 0.5% loss, a photo by TCP takes **1.18 times** a kept TCP connection's time, and **1.5 times** a new one's. When one balancer of four is dead, 0.4% of phones begin a TCP connection.

`bench/run uploads fades --seeds 200` sets Homing beside the best of 48 settings of noq's multipath for each case. Its p99 is half of noq's or less in **2 to 5 cases of 9,** since noq's varies between runs.
noq wins after a sudden death or a rebinding, with 4 to 10 keep-alives a second. With at most one a second, it is 9 of 9.

## Bridges

`bench/run bridge` gives the same clients to one thread of a bridge and one worker of nginx 1.22's stream proxy with TLS, on loopback, including kernel time. In the median of three runs,
the bridge carries 8.6 Gbit/s up and 7.1 down, 83,000 echoes of 100 bytes a second, or 3,800 handshakes. With the better of default and 128 kB buffers, nginx reaches 7.7, 4.8, 25,000 and 1,400.
An idle phone takes 4.1 kB against 30, besides about 5 in the kernel. A bridge held 19,800, the limit on open files. **100,000 have not been run.**

## Overload

The table is from the virtual clock, over three seeds unless noted. The first three rows overload one balancer thread of 4,000 datagrams a second. The first four have not been measured with its present governor. `scenarios/failures/run.py` plays the named files.

| Case | Measured | Goal |
|---|---|---|
| Pings at ten times capacity: bystanders' moves, p99 | 161–171 ms | 250 ms |
| Moves at ten times: datagrams | 291,000–298,000 | 300,000 |
| Handshakes at four times: those started | **96,000–99,000** | 45,000 |
| Photos under a flood of half the capacity, over those of half a balancer: handshakes; replays | 94–102%; **63–68%** | 90% |
| `zone-loss`, three seeds: excess, p99.9, with watches; with none. Its photos' p99 with watches. | 232, **333 and 761 ms**; 193 to 222 ms. **22 s** | 300 ms. 20 s |
| `carrier-returns`: the returning phones' p99; bystanders' p99.9 | **2.0–2.6 s**; 185–242 ms | 1.2 s; 400 ms |
| `saturated-link`, once it has filled: time to clear a queue of 100 ms; of 1 s | **3–14 s; 9–10 s** | 2.1 s; 3 s |

These figures are for one node that is held to a small part of a core, either by a slower processor or by a quota, with the loads of `bench/overload`. The goal is 90% of the peak at four times capacity, and 60% at ten times.
Virtual cells give the worst of three seeds, as a part of the peak. No run broke a session. [The journal](one-governor.md#results) has the method and every run, and [a later entry](a-governor-for-balancers.md#results) has a balancer's.

| Virtual | Four times | Under a quota | Ten times | Under a quota |
|---|--:|--:|--:|--:|
| A worker's moves | **80%** | **64%** | 72% | 72% |
| Its handshakes | **86%** | **68%** | **53%** | **12%** |
| Its photos | 95% | **79%** | 81% | **42%** |
| A balancer's moves | 100% | 94% | 106% | 100% |
| Its photos | **71%** | 93% | **43%** | **57%** |

Pings share packets as they pile up, so a worker that kept up with 3,000 a second carried 13,000 when it was offered 17,000.

| Real processes, three runs each | Moves a second | cf46680e | Needless dials | cf46680e |
|---|--:|--:|--:|--:|
| A worker that does 606 to 809 of 800 is offered 3,000, by 6,000 phones | 659–1,299 | 148–312 | 0–8 | 31,000–33,000 |
| The same, offered 7,000 by 14,000 phones | **447**–962 | | 9–237 | |
| Under a quota it does 1,158 to 1,280 of 1,300, and is offered 4,800 by 9,600 phones | **968**–1,256 | | **147–347** | |

The machine's own speed drifted twofold between these runs. After a short delay, a worker at half of its capacity stored 515 photos in five seconds, of 650 taken, on the virtual clock.

## Growth

In one run of `homing sim scenarios/doubling.toml`, four backends became eight under 4,000 phones. Five minutes later each held 478 to 517 sessions, after 2,464 had moved, and none of 9,959 photos restarted.

## At scale

`homing sim play` has played `scenarios/pelican.toml` with all its photos and default settings, on shared machines whose speeds differ up to twofold and whose hosts withheld a sixth of the cores.
No session broke, but **it missed both goals for delay.** Each column is one run. The second has half the phones and larger machines for its balancers, so it does not show that the collapse is cured.

| | 6ea6b351: 2,000,000 phones, 230 machines | 9cc210f0: 1,000,000 phones, 107 machines | Goal |
|---|---|---|---|
| Outcome | **Collapsed at the attack** | Carried the load | |
| Excess at p50; p99; p99.9, ms | 354; 8,716; **never** | 130; 609; **1,051** | 200 at p99.9 |
| The same for bare datagrams | 253; 1,239; 2,292 | 120; 584; 1,860 | |
| A ping that met a fault at p50; p99.9, s | 1.0; **never** | 0.5; **2.4** | 1 at p99.9 |
| An update at p99, s | 7.1 | 3.6 | |
| A photo at p50; p99, s | 13; 95 | 1.3; 28 | |
| Violations of P2; P4; P8; P12 | **221; 695,438; 2,202,298; 10** | 0; **48; 169,324;** 0 | 0 |
| Late moves whose bare datagrams were on time | 6,641 | 88 | 0 |
| Cores of backends; of balancers | 67; 38 | 22; 16 | |

The simulator ran too late in both to prove P2 and P12. [The journal](where-the-time-goes.md) says where the time went.

### A lost zone

`bench/scale/lost-zone.toml` has 2,000 real backends of 8 workers, 80 balancers and 300,000 phones, on 100 shared machines. One zone of three is cut off for 5 s, for 20 s, and for good.
In one run, no session broke. The 53 surviving balancers sent 790,000 control packets a second before the cuts, 1,030,000 at the peak and 530,000 afterwards. That was 1.4, 4.0 and 0.9 Gbit/s, on 18, 31 and 17 cores.
Hosts starved a few machines throughout, and a calm fleet sends 585,000. The run had **33 violations of P4, 1,987 of P8 and 5 of P12,** and phones raised 16,000 false alarms. A ping that met a fault took 0.9 s at p99 and 2.4 s at p99.9.
[Two earlier runs](losing-a-zone.md) found faults, since mended.

Ten million phones would need that fleet, with about 450 cores of backends, 190 of balancers and 120 Gbit/s. Only its control traffic was measured at that size: 1.7 million packets and 3.2 Gbit a second, on 60 cores.

### The depot

An earlier release [ran once](depot-at-scale.md), on 64 machines with 446 cores: two million phones, 72 backends, 18 NATS servers with no stream, six MinIO servers and a ledger with two standbys. Photos had 3 kB.
The primary lost power, and later a zone with the new primary was cut off. **It missed the target's rates.** NATS collapsed in the ramp, at about 200,000 updates a second, and had not recovered when the run ended.
Receipts came at about 4,500 a second against a goal of 8,300, with MinIO refusing requests. All 1,014,669 receipts read back whole, and no `read` or `revoked` was false.
**Millions of pings were not heard, and 36 drivers had an `offline` that no arrival was heard to follow.**

`rig/run bench/depot/run.py` plays a depot with doors, packs and real photos, on one machine or on many. With up to 9,000 phones it passed every check.
**An eighth of the target does not yet run on 32 cores.** 250,000 phones fell behind in the ramp. 187,500 held their rates, on 12 cores for the fleet and its servers and 11 for the load and the kernel, but **did not recover once backends were killed.**
Both runs were ended before their answers were judged. [The journal](the-depot-in-one-command.md) has the cores of each part, and the steps for the whole target.
The script makes no faults in the bucket. `store-and-dispatch` does, but has run only on an older release.

## Random scenarios and the audit

`scenarios/sweep` plays random fleets and faults. At 4a537b9e, none of 87,000 plain and 108,000 dense seeds from new ranges broke a promise. At 1b84a629, **[20 of 504,000](failing-seeds.md) did, and one of those still fails,** by 1 ms.

Someone who wrote none of the product [ran the recorder and the audit](checking-the-promises-of-0.3.md) in full on b52b02c3, and mended the rules that predated the manual.
Then 29 of 38 runs passed on e2956c40, and 10 of 15 on 05fb7422. None showed wrong data, a lost or second receipt, or an amplifier.
**P2 was broken:** a few of our client's sessions never ended after their machine was lost, which [has since been fixed](liveness.md). Rarer failures of P3, P4, P8, probes and rotation are open, and some others are the checkers' own.
The upgrade from c18dcb62 lost nothing under 390 of its phones. Both of the README's commands passed on 2 cores at b52b02c3.

[The latest independent record](the-fourth-record.md) judged 55 runs of debug builds at 83efc869, with 1,141 faults and procedures. It saw no lost receipt and no false answer to dispatch, and led to four bugs, which are fixed.
[A test of the operator's procedures](following-the-operators-procedures.md) at that commit found seven, of which one is fixed only in part.

## Photos on bad links

These use the virtual clock, with c18dcb62's in brackets. In `scenarios/handover/fast-to-slow.toml`, 825 moves made no photo late (109).
After the round trip rises, `bench/run uploads odd-held-out --draw 8 --only before` gives 2.5 MB a median of 2.6 times its floor (10.0), and a worst p99 of 22 s (141). So a transfer **can be slow for about 20 s** after such a rise.

In `uploads odd`, it takes 1.5 s (12.6) with half of the packets held for 50 ms. Behind a policer of 64 kbit/s, a photo costs **1.72** times its bytes cold and **1.36** warm (22), against a goal of 1.25.
At 64 kbit/s with a queue of 1 s, a new phone's photo of 250 kB that meets a crash costs **1.14** times its bytes, against a goal of 1.12. Where the queue is short, phones send up to **1.3** times.
Behind a policer of 250 kbit/s or less, or a queue of three packets, a first photo costs up to **2.2** times, and later ones up to **1.5.**
In `uploads fairness`, the least share of a link is **0.49** (0.57), against 0.5.

## Photo stores

`rig/run bench/store/run.py` ran on a quiet machine, without LTO. One backend takes photos of 100 to 400 kB, and the bare client is `object_store` with a writer for each phone and the same checksum.
Garage has three nodes, three copies and fsync, all on one disk. These are medians of three runs, or two for MinIO.
With 64 phones, a backend stored 1,124 photos a second in MinIO against the bare 1,056, and 93 in Garage against 100, or **0.86** of the bare rate in runs of 3 s.
With 192, it stored 3,789 in a folder against 5,672, which is **0.67,** and one more run gave **0.56.** The goal is 0.9, but a bare client that also hashes each photo and syncs its second name reaches only 0.81.
A photo takes 2.5 to 3.2 ms of the backend's CPU.
[At df761924](measuring-the-bug-round.md#at-the-rounds-end), a folder stored 2,473, 2,229 and 1,469 photos a second against 0.3.0's 2,469, 2,610 and 1,648, and each took **14% more CPU.**
`rig/run bench/store/receipts.py 4:83` gives four backends the target's 21 photos a second each, with MinIO and a synchronous standby, on two busy cores and without LTO. In three runs, a receipt took **2.5 requests** to the bucket,
**0.60 to 0.83 ms** of the ledger's primary and **2.7 to 3.6 ms** of its backend, against goals of 2.3, 0.5 and 2. In turn, cf46680e took 4.2, 2.0 to 2.2 and 3.9 to 4.3. Twelve backends share the marks better, and made 2.36 requests.
Its p99 was 380 to 394 ms against 124 to 140, where 300 more are allowed. With 3 photos a second it was 55 to 71 against 64 to 69.
Through crashes and drains, `scenarios/failures/slow-photos.toml` sends 1.07 times its photos' bytes with a p99 of 90 s, where c18dcb62 took 1.62 and 170.

## The ledger

`rig/run crates/homing-ledger/e2e/failovers.py` made 20 failovers with a synchronous standby, under 1,000 photos a second from 32 backends. All 27,185 answers were right, and events had no gap.
A control with a stale asynchronous standby lost 1,167 receipts, which the check and the backends both noticed.

`rig/run bench/ledger/run.py` gives PostgreSQL 15 and its synchronous standby 20 million rows, on one disk. 400 backends renew leases and claim receipts, a tenth of them for eight drivers.
With the manual's settings, three runs of 20 s on a quiet machine carried about 8,460 receipts a second on under 10 cores, with a p99 of 16, 14 and 12 ms against a goal of 250. Every answer was right.
Two parts carried 16,891 a second with a p99 of 210 ms, in one run with 4 million rows.
Five times the target takes eight parts, the busiest with 2,000 backends' leases and 5,200 receipts a second. With all joining an empty ledger at once, its p99 was 25, 69 and **921** ms in three runs, on 13 cores. Every answer was right, though 2,500 to 19,000 requests were repeated.
No larger ledger, and no delay between zones, has been measured.

## Dispatch

`bench/dispatch/run --phones 250000 --seconds 10` has eight backends and three NATS 2.9.10 servers carry 41,700 updates of 1 kB and 25,000 pings a second, on loopback.
At p99, an update by name took 6.5, 6.5 and 6.7 ms more than an echo, and 7.2, 6.8 and **20.9** with one server killed, against a goal of 10. Run in turn, c18dcb62 took 7.1 to 8.2 ms and 6.8 to 8.7.

`bench/dispatch/costs` gives the CPU that NATS and backends' dispatch threads spend on a message, in three runs on an AMD EPYC, without LTO. [The journal](doors.md) has the method.

| µs a message | cf46680e by `via`, with pings only sent | [Doors](../docs/doors.md), with pings saved in packs |
|---|--:|--:|
| A backend has 833 updates and 500 pings a second, from 3 dispatchers | 261 to 298 | 36 and 44 on three busy cores, for a goal of 45. **It was 67 and 80 while other work held up its updates.** |
| The same from 30 dispatchers | | 71 to 96 |
| It has 7,000 and 4,200 | 84 to 90 | 13 to 15 |

The last two rows date from when packs closed every 100 ms, and answers always waited for a beat of 20 ms. At 12,000 updates a second, the p99 has since fallen from 55 to 44 ms.
Batching raises an update's p99, beyond the phone's round trip, from 10 to 14 ms to 49 to 61. A backend on one core that was offered 160,000 updates a second read 35,000 to 40,000, which is 93% of its best, and was normal 8 s later.
It answers 1.0 to 1.6 times as many pushes a core as Mosquitto does with TLS, **against a goal of 2.** A topic of 15,000 drivers was shown within a second and answered within 3.6, on three cores. **The goal of 40,000 in 1.5 s is not shown.**

In `faults/run`, answers were exact again 10.0 s after a balancer and a backend vanished (`replaced-machines-need-no-command`).
A ledger that hung for 600 s failed no session, update or ping (`ledger-outage-stops-no-session`, with `OUTAGE_S=600`).
Random faults on a virtual clock gave no false answer among 13.4 million (`SEEDS=10000..40000 cargo test -p homing-dispatch every_answer`).

Earlier, the recorder ran eleven scenarios in [16 runs](recording-the-ledger.md), with 390 phones, on a busy machine, and found no false answer and no wrong receipt.
In zone cuts, **NATS 2.9.10 twice lost events that it had acknowledged,** and **a backend that was killed during the cut lost the arrivals and departures that it held.**

### Pings in packs

`rig/run bench/events/pings.py 4:2000` gives four backends the target's 500 pings a second each, and a stream of three replicas. In three runs on two busy cores, a saved ping took NATS and the dispatch threads 74 to 79 µs in packs, against a goal of 130, and 414 to 429 alone.
`rig/run bench/events/packs.py` fills one such stream. On a busy machine it saved 749,000, **310,000 and 283,000** pings a second in packs of 100, against a goal of 400,000, and about 22,000 alone. Both kept the stream's files in memory, so syncs cost nothing.

### Photos' events

`rig/run bench/events/run.py --backends 20 --seconds 20` commits 8,300 events a second into PostgreSQL with a synchronous standby, and kills the relay halfway. In three runs each, on an overloaded machine without LTO, every event came.
With no stream they came in order, and the wait from commit to subscriber was 24–33 ms at p50, 45–110 at p99, and at most 3.1 s across the kill. With a stream of three replicas it was 22–64, 35–231 and 2.2.
For eight drivers with 100 events a second each, the p99 reached 107 and 903 ms. The relay's backend took at most 0.16 of a core.

## Backends

`bench/run backend --sessions 6000 --load-threads 4 --seconds 1` times one worker beside quinn 0.11, s2n-quic 1.91 and quiche 0.30, on loopback with kernel time
included. Figures are medians of three runs on a quiet machine, with fat LTO.

| | Alone | In a fleet | Best peer | Alone over the peer | Goal |
|---|--:|--:|--:|--:|--:|
| Bytes for an idle session | **4,911** | 4,804 | 18,719 | 0.26 | 3,500 bytes |
| Echo at 10,000 a second, µs | 41.5 | 11.6 | 47.3 | 0.87 | |
| Move and echo, µs | 75.8 | 32.1 | 113 | **0.72** | 0.5 |
| Upload, ms per MB; with GSO | 2.40; 1.36 | 1.58; 1.47 | 2.24; 1.37 | **1.13; 1.03** | 0.6 |
| Full handshake, µs | 176 | 166 | 197 | **0.86** | 0.6 |

A fleet lets packets gather, which saves CPU, and makes an echo take about 5 ms.

With 5,000 phones of the slice's steady load, a backend takes **0.80** (0.77–0.83) of cf46680e's CPU, in six rounds [side by side](the-small-path.md) with fat LTO. The package's binary takes about 0.85 of that, and the goal is 0.5.
Their balancer, on sockets, takes **1.2** times cf46680e's.

In [its three runs](#handovers), the slice's balancers and backends took **6.3, 5.9 and 5.9 cores,** or 3.9 times [their floor](distance-to-the-floor.md). The goal is 0.55 of c18dcb62's 7.9, 6.7 and 6.9.

| | c18dcb62 | 669e0bb6 |
|---|---|---|
| A close at p99, ms (goal 350) | 622, 621, 616 | 245, 162, 162 |
| A photo at p99, ms | 1,769, 1,620, 1,602 | 1,386, 1,361, 1,357 |
| Failed handshakes | 25,589, 20,858, 20,818 | 250, 184, 172 |
| Backend bytes a session | 4,797, 4,713, 4,722 | **5,084, 5,086, 5,093** |

With photos stored, a tenth of the slice takes **0.85** of c18dcb62's cores, against a goal of 0.4.
In two of three earlier runs without LTO, the simulator filled the machine. Their excess was **2,355 and 198 ms, and the first broke P8 and P12.**

## Balancers

`bench/balancer/run --measures peak,looped` gives thousands of packets of 100 bytes that a core forwards in a second, over veth. These are three runs on a quiet machine.

| | nftables | Sockets | XDP | XDP over nftables | Goal |
|---|---|---|---|---|--:|
| Fed by other cores | 559, 418, 561 | 256, 215, 285 | 1,989, 1,960, 1,969 | **3.6,** 4.7, **3.5** | 4 |
| On a core that also makes the load | 551, 514, 577 | 253, 220, 241 | 2,834, 2,524, 2,967 | 5.1, 4.9, 5.1 | 4 |

With `bench/scale/heartbeats.py`, one real balancer hears 2,000 idle backends of 8 workers, among 80 balancers, on 0.19 of a core, against a goal of 0.2 (0.177 to 0.193 in nine samples, on a shared machine, without LTO).
It is right at once after a pause, and `homing status` takes 0.4 s.

### Beside nftables and nginx

`rig/run bench/sidecar/kept.py` moves 120 sessions of aioquic to four Envoys, behind two balancers of each kind. The peers hash the client's address. These are the sessions that lived, in three runs.

| After | Homing | nftables | nginx stream | One Envoy, with no balancer |
|---|--:|--:|--:|--:|
| A new port | 120 each time | 120 each time | 120 each time | 120 each time |
| A new address | 120 each time | 36, 39, 31 | 32, 42, 26 | 120 each time |
| A new address and ID | 120 each time | 30, 25, 30 | 35, 26, 26 | 120 each time |

`bench/balancer/run --measures peak` has one core forward packets of 100 bytes from many addresses. On a quiet machine, without LTO, Homing's sockets forwarded **185,000 and 225,000** a second in two runs.
In three, nftables forwarded 537,000 to 566,000, and nginx 105,000 to 109,000. So sockets have about twice nginx's rate and **two fifths** of nftables'. [XDP](../docs/xdp.md) was not in these runs.

## Sidecars

`bench/sidecar/cost.py` gives a [sidecar's](../docs/sidecar.md) CPU for each packet, kernel time included. The goal is 3 µs.
These are three runs each, in turn on a quiet machine, without LTO. Rates are each way, and no packet was wrong. None was lost at 100,000 a second.

| Load | µs a packet |
|---|--:|
| 50,000 phones send ten packets of 1,250 bytes together, 200,000 a second | 1.00, 1.06, 1.12 |
| They send one of 50 to 300 bytes at a time, 100,000 a second | **3.2, 3.6, 3.4** |
| The same with 1,250 bytes | **3.6, 4.0, 3.4** |
| Small ones at 20,000 a second | **5.1, 5.8, 4.7** |
| One download from Envoy | **4.3, 4.0, 3.5** |

Over half of a lone packet's cost is [the kernel's own path to the server](the-sidecar.md#speed).

## Gateways and named services

These are medians of three runs of `bench/run gateway`, on a quiet machine with fat LTO. Each gateway has one thread, on loopback, and Homing's also pass a balancer. Every byte is checked.
Transfers have 0.2 to 2 MB, or 10 to 20 MB if they are large. The goal is twice the rate of Caddy 2.11. [The journal](gateways.md#a-long-path) has each run.

| HTTP/3; Caddy | Small requests a second | Download, MB/s | Upload, MB/s |
|---|--:|--:|--:|
| One session | **1,961;** 1,520 | **271;** 258 | **185;** 182 |
| 1,000 sessions, with 128 requests at once | 17,709; 3,349 | **236;** 157 | 396; 199 |
| One session, at a round trip of 150 ms | | **4.4;** 4.6 | **2.4;** 2.5 |
| The same, with large transfers | | **24.7;** 27.4 | **14.0;** 12.0 |
| 128 sessions at 150 ms, or 2,000 for small requests | 10,547; 2,435 | 292; 147 | **185;** 142 |

| With 1,000 sessions | Small requests a second | Download, MB/s | Upload, MB/s |
|---|--:|--:|--:|
| Forwarding | 20,548 | 193 | 404 |
| A named service, by HTTP/1.1 | 19,949 | 241 | 363 |
| By HTTP/2 | 16,948 | 229, and **44** in one run | 359 |

`SCRIPTS=timing crates/homing-mobile/e2e/run LANGUAGE` times the bindings against nginx, on Linux. Figures are medians of three rounds on a busy machine.
Over the session, OkHttp takes 335 µs for a small request, 1,141 on a new connection, and 273 and 167 ms for 20 MB up and down. Through Caddy with TLS it takes 302, 3,024, 226 and 137.
URLSession's small request takes 1,250 µs, against 799 directly.

The phone's library is 4.02 MB on x86-64 Linux.

## Web clients on TCP

These are medians of three turns of `rig/run bench/web/run.py`, on loopback on a quiet machine. nginx 1.22 and Caddy 2.6 are reverse proxies with one thread.
Homing is a bridge, a balancer and a backend with one thread each, so compare the CPU too, which is in brackets.

| | Homing | nginx | Caddy |
|---|--:|--:|--:|
| One request alone, ms | 0.63 | 0.27 | 0.51 |
| Answers of 1 kB a second, by HTTP/2 (µs each) | 24,564 (72) | 27,652 (36) | 6,218 (155) |
| The same, by HTTP/1.1 | 21,155 (80) | 21,306 (46) | 7,147 (142) |
| New connections a second (µs each) | 838 (810) | 1,155 (600) | 918 (880) |
| Downloads by HTTP/2, MB/s (ms for each MB) | 420 (5.4) | 760 (1.3) | 380 (2.6) |
| The same, by HTTP/1.1 | 380 (5.7) | 760 (1.3) | 530 (2.0) |
| Uploads by HTTP/2, MB/s (ms for each MB) | 344 (5.7) | 600 (1.6) | 600 (1.7) |
| The same, by HTTP/1.1 | 396 (5.6) | 440 (2.2) | 717 (1.4) |

Homing's worst turns gave 16,444 answers by HTTP/1.1, 721 connections, and 344 MB/s of uploads by HTTP/1.1. Its other worst turns were within 1% of the medians.
