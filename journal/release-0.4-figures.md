# The figures of release 0.4

This sets each goal of the release beside what was measured, beside the last release, cf46680e, and where there is a figure beside [the baseline](baseline.md), 20a9088.

**In short.** An update now reaches a quiet phone twenty times sooner at p99, a real worker no longer collapses under too many moves, and dispatch costs a fifth to a seventh of what it did. Nearly every goal for the transport's cores was missed: the fleet takes as many as it did.
The goals for overload are met in about half of their cells, and [three cases got worse](#what-got-worse). The target of two million phones has not been shown to keep its delays.

## How to read it

- Figures separated by commas are single runs or seeds, in the order in which they were made. So the worse runs are there.
- **Measured at** names the commit. Where a figure is older than the release and its commit was not recorded, it names the entry that has the runs.
- *Quiet* is a guest of 32 AMD EPYC cores that ran nothing else, with fat LTO unless noted. *Busy* is a few cores of a guest that was also running tests, whose host withheld up to half of their time, with no LTO. *Virtual* is the simulator's clock.
- cf46680e's column has runs made in turn with ours. A figure in brackets was instead taken earlier, when the goal was set.
- The baseline had no courier's store, ledger, dispatch, gateway, bridge or governor, so it has figures only for the slice.

## The slice

`homing sim scenarios/pelican-slice.toml`, quiet. Each commit ran its own simulator. The baseline [ran on another guest, long before](figures-of-0.1/one-machine.md), and its simulator was late in the first two runs, so compare it loosely.

| | Baseline | cf46680e | 74969843, which has the release's code |
|---|---|---|---|
| A move's excess at p99.9, ms | 895, 925, 144 | 274, 151, 150 | 154, 154, 153 |
| An update at p99, ms | | 3,996, 3,963, 3,973 | 170, 176, 174 |
| At p99.9 | | 8,110, 8,114, 8,122 | 766, 774, 774 |
| A photo at p99, ms | | 3,844, 1,377, 1,378 | 1,405, 1,388, 1,472 |
| From a crash to the next session at p99, s | | | 1.36, 1.50, 1.57 |
| At p99.9 | | | 6.9, 7.5, 7.7 |
| Backends' cores | 7.31, 7.40, 7.22 | 4.88, 4.79, 4.40 | 3.74, 4.02, 3.42 |
| Balancers' cores | 4.43, 4.37, 4.49 | 2.80, 2.54, 2.27 | 3.32, 3.47, 3.08 |
| Bytes a session | 3,810, 3,825, 3,752 | 5,602, 5,281, 5,287 | 5,271, 5,274, 5,223 |
| Datagrams that balancers' full sockets dropped | | 22,157, 0, 0 | 1,600, 35,948, 68,193 |
| The simulator's lateness at p99.9, ms | 224, 207, 11 | 776, 18, 11 | 45, 128, 19 |
| Violations | None | 83 of P8 and 2 of P12 in the first run | None |

A run whose simulator is over 20 ms late proves nothing about P2, P8 or P12, so only our third proves them. The host withheld time in the first pair, where cf46680e was offered only 95% of the load, so that pair flatters us.
[Three calmer pairs at 219d3827](where-the-time-goes.md#the-slice-on-one-quiet-machine) kept every promise, with an excess of 151 to 152 ms, a crash's p99 of 1.29 to 1.45 s, and the same 6.4 to 6.6 cores for both releases. Why our balancers' sockets overflow in most runs was not traced.

Part of the updates' gain is [a correction of the simulator](watches.md#the-slice-on-real-processes), which had given each balancer a public address of its own. Without it, the p99 was 660 to 1,083 ms.

### On XDP

This was the first run of the whole slice on XDP, by `bench/balancer/slice.py`, quiet, in turn with cf46680e on sockets. **It fell behind in all three runs, and broke promises.**

| | cf46680e, on sockets | 272dbb5d, on XDP |
|---|---|---|
| Backends' cores | 4.40, 4.08, 4.22 | 3.90, 3.94, 3.99 |
| Balancers' processes | 2.21, 2.04, 2.12 | 0.28, 0.28, 0.27 |
| The two kernel threads that ran the programs | | 1.8 to 2.0 in most seconds after the ramp, and 1.0 while one balancer was dead |
| A move's excess at p50, ms | 52, 52, 52 | 107, 98, 98 |
| At p99.9 | 151, 149, 149 | 2,286, 1,632, 1,533 |
| An update at p99, s | 4.0, 4.0, 4.0 | 5.0, 3.8, 4.6 |
| A photo at p50, s | 0.66, 0.66, 0.66 | 16.3, 14.6, 12.6 |
| Violations of P2; P4 | None | 0, 0, 1; 1,822, 550, 913 |
| Of P8; P12 | None | 10,591, 4,532, 5,606; 9, 15, 8 |
| The simulator's lateness at p99.9, ms | 5, 4, 4 | 40, 105, 85 |

No session broke. The simulator was too late to prove anything about P2, P8 or P12, but the threads explain the result without it.

Each balancer's veth has one queue, and so one thread. That thread runs the program, and then also delivers each packet through the receiving side's whole stack, and wakes its reader, which a real card would leave to another machine.
It handled 12 to 14 million frames in a run, at 4 to 5 µs each, where the program alone takes 0.5 µs in a tight loop. It was full from the 13th or 14th second, before the ramp had ended. Presumably workers saw its queue, and held photos back.
The program sends no bundles either, which is probably why the backends took 15% more than behind sockets. With a wrapper for its nodes the simulator also gives each balancer its own address, so updates would probably have missed their goal anyway.

So this rig cannot show what XDP saves. Several queues for each veth would let it keep up, but would only spread the same cost. It needs a card, or a rig that charges the delivery to the receiver. Even free balancers would leave the fleet at 0.5 to 0.64 of cf46680e's, against a goal of 0.4.

### With photos stored

The whole slice's steady load was tried for 33 s on the quiet machine, and gave no report within its limit of 70 s, in three tries of each release. We did not find out whether it was still reading photos back.
A twenty-fifth of that load ran with `--store-photos`, busy, into a folder in memory: 10,000 phones, two backends and a balancer, for 40 s. Every receipt read back whole. The simulator was late in every run, so only the CPU counts.

| Cores | cf46680e | 272dbb5d |
|---|---|---|
| Backends | 0.27, 0.32, 0.35 | 0.26, 0.30, 0.30 |
| The balancer | 0.10, 0.11, 0.15 | 0.12, 0.13, 0.15 |

## No known bug loses data or gives a wrong answer

| Goal | cf46680e | Now | Verdict |
|---|---|---|---|
| Each listed loss, hole, wrong answer and hang is cured, or is a stated limit with a test | 122 expected failures | [Those that are left](../faults/known.toml) are of lateness or cost. | Met for the list |
| No session breaks under a CPU quota | Some broke | `quota-breaks-sessions-under-too-many-moves` passes. | Met |
| The replaced mechanisms, and code for older releases, are deleted | | [What was deleted](only-the-last-release.md) | Met |
| CI links the library for Android and iOS, and runs Android's | No `Courier` could open on Android | [It does, under QEMU with a shim.](phones-without-a-phone.md) | Met |
| A fleet upgrades under load, and every release's data opens | | `faults/run upgrades migrations` | Met |
| An outsider's record and audit of the result | | [The journal's list of entries](README.md#testing) has each record, with what it did not check. | See those |
| CI takes under 15 minutes | 28 | 26 at 272dbb5d | **Missed.** [The build, the Rust tests and the fault cases run in turn](a-quicker-ci.md), since timed tests fail beside builds. |
| The demo runs, and the slice breaks no promise | | [Above](#the-slice) | Met on sockets, though two runs of three were too late to prove it |

## An update within a second, and one planner

| Goal | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| An update in `quiet-phones.toml`: 200 ms at p99; 1 s at p99.9 | 4.1, 3.7, 4.1 s; 8.3, 8.1, 8.4 s | 61, 60, 60 ms; 584, 560, 570 ms | 272dbb5d, virtual | Met |
| The same in the slice | 4.0 s; 8.1 s | [Above](#the-slice) | | Met |
| No more datagrams reach backends there | 278,380, 273,355, 284,766 | 280,268, 275,038, 286,831 | The same | **Missed** by 0.7%, which is one ping after each rebinding |
| A cold standby adds 5% to them | 39%, 40%, 38% | 2.5%, 2.6%, 2.5% | The same | Met |
| From a crash to the next session, 1.5 s at p99 | Until the next ping | 1.36, 1.50, 1.57 s | 74969843, quiet | **Missed** in one run of three. A watch's period and a handshake leave little room. |
| A pause of 600 ms starts no more sessions | (About 5% of the phones) | A test of the simulator allows 3 more among 300 phones than with no watches. | `tests/watches.rs` | Met within that margin |
| Watches add 5% of radio time at most | | 3.7% at most over ten minutes, and 14.9% over two | [Watches](watches.md#the-radio), virtual | **Missed** for short runs. A phone cannot know its app's rate before its second ping. |
| An idle radio is on for 10% with a long keep-alive | (50%) | 8.9% | The same | Met |
| UDP is blocked in mid-session: 2 s | 5.42, 5.42, 5.42 s | The slowest ping: 1.62, 1.61, 1.62 s | 272dbb5d, virtual, `tcp/blocked-later` | Met |
| The slowest photo on a far, lossy cell: 16 s | 18.9, 29.3, 33.9 s | 11.4, 14.8, 11.0 s | 272dbb5d, virtual | Met |
| 5% of phones dial TCP on a far path or with a sleeping radio | 97% on the far cell | 97% on the far cell, and 50% in `tcp/slow-start` | The same | **Missed** at a first start. [A slow answer cannot be told from a firewall](one-planner.md#a-first-dial-on-a-far-path-the-limit), unless the app says that the network is metered or the phone remembers it. |
| A handover's excess at p99.9 is no worse | 274, 151, 150 ms | 154, 154, 153 | 74969843, quiet | **Missed** by about 3 ms, most of which a worker's longer beat spends on saving CPU |
| A stock client's download survives a move | Chromium stood still for 14 s | 0.4 s at most, in ten moves | [Stock clients](stock-clients-that-move.md) | Met |
| A fresh position within a second of two minutes' outage | (2.7 s, as a ping) | 144 to 520 ms at a round trip of 60, and 383 to 942 at 200 | [Latest values](latest-values.md), busy | Met |
| No fixed limit caps a very slow or long path | No session at a round trip of 5.5 s | A first update after 65 s at a round trip of 20 s | [The planner](one-planner.md#very-long-and-very-narrow-paths), virtual | Met, but for a photo's window of 3 MiB |
| The planner is no worse on any scenario, nor on 100,000 plain and dense seeds each | | `first-minutes` went from 2.7 to 3.3 s, and [two more got worse](#what-got-worse). Of 200,000 seeds, four failed. cf46680e has each of their three faults of the product, but did not play the rest. | [b70f838e](two-hundred-thousand-fresh-seeds.md), virtual | **Missed** for those scenarios |
| Each expected failure of paths passes, or has a physical limit | | [Five have neither.](the-last-open-bugs.md) | | **Missed** |

## Past capacity a fleet keeps its peak

The goals were to hold on both clocks, for a worker and a balancer, on a whole core and under a quota. **No node was measured on a whole core,** since the phones that overload one need more cores than were free. Real runs were all busy, and most have no peak beside them. A quiet set on the final code was prepared, and never ran, because the run with stored photos before it hung. So nothing in this section is of the final code.

| Virtual, the worst of three seeds, as a part of the peak | Four times, for 90% | Under a quota | Ten times, for 60% | Under a quota |
|---|--:|--:|--:|--:|
| A worker's moves | **80%** | **64%** | 72% | 72% |
| Its handshakes | **86%** | **68%** | **53%** | **12%** |
| Its photos | 95% | **79%** | 81% | **42%** |
| A balancer's moves | 100% | 94% | 106% | 100% |
| Its photos | **71%** | 93% | **43%** | **57%** |

The worker's rows are from [its governor's entry](one-governor.md#results), and the balancer's from [theirs](a-governor-for-balancers.md#results). cf46680e had 14 to 90% at four times, and almost none at ten, on real processes. Pings share packets as they pile up, so more of them get through as the load grows.
Those entries name one cause above all: a refusal is not free. A notice costs a balancer half of a forwarded datagram, and a worker pays for a Retry each time a client returns.

| Goal | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| A real worker of about 800 moves a second is offered 3,000 | 312, 201, 148 | 802, 659, 1,299 | [One governor](one-governor.md#results), busy | **Missed** in one run of three |
| It is offered 7,000 | (Almost none) | 447, 706, 962 | The same | **Missed** in one run of three |
| No session breaks, and no confirmed data is lost | Some sessions, under a quota | None | Every run here | Met |
| One needless dial for a hundred phones, at four times | 31,000 to 33,000 among 6,000 phones | A real worker: 0 to 8. Under a quota: 147 to 347 among 9,600. A virtual balancer: 894 to 1,026 among 3,200. | Both entries | Met for a worker. **Missed** under a quota, and at a balancer, which can tell only a part of the phones to wait. |
| Normal 2 s after the backlog could have cleared | Never, in 10 s | A virtual worker: 0.5 to 1.5 s, and 1.5 to 5.5 under a quota | One governor | Met, and **missed** under a quota |
| A third of the fleet is lost: moves take 300 ms at p99.9 | `zone-loss`: 307, 220, 236 ms. `third-is-lost`: 1,724, 1,017, 1,382 | `zone-loss`: 264, 239, 320. `third-is-lost`: 1,301, 308, 361 | [4bd66527](the-last-open-bugs.md#stalls-passed-for-a-full-link), and 272dbb5d; virtual | **Missed.** The links are full, and no node sees what they lose. |
| Nodes stall a tenth of the time: 20 false alarms among 6,000 phones | (125) | 74, 73, 193 | One governor, busy | **Missed.** A stalled backend draws a balancer's doubt, which was not changed. |
| A longer way to most balancers costs only its delay | 68, 91 and 66 photos of about 500 got receipts, and updates took 50 s | All did. Their p99 is 2.2, 1.9, 2.4 s, against 1.2 with no fault, and the slowest took 9.8 s. | 272dbb5d, virtual | **Missed** by a second or two, [which it takes to tell the way from a queue](a-longer-way.md) |
| 90% of photos after a short stall | (46 of 650) | 515 of 650, or 79% | One governor, virtual | **Missed.** The rest was not traced. |
| 90% of photos under replays | (63 to 68%) | Not measured again | | **Missed,** presumably. Replays from many addresses look like phones to a sieve, and nothing was built for them. |
| Each expected failure of overload passes, or is explained | | Those of full links and wide floods remain. | | **Missed** |

### What got worse

Some runs were only to stay as they were. Playing them on both releases showed three that had not.

| Case, three seeds or rounds | cf46680e | Now | Cause |
|---|---|---|---|
| `carrier-returns.toml`: the returning phones' moves at p99, s | 2.2, 1.8, 3.1 | 5.1, 5.3, 5.4 | Not found. With no watches it is 5.1, 5.2 and 5.3, so our first guess was wrong. In one trace, ten packets drew no answer that reached the phone for 5 s, while the links were full. |
| Its bystanders' at p99.9, ms | 193, 198, 215 | 380, 349, 449 | Partly watches: with none it is 229, 288 and 346. |
| Its unanswered sessions (P4) | 61, 19, 241 | 322, 1,103, 1,437 | Not found |
| A whole fleet of 5,000 phones restarts: phones that dial TCP | 9%, 10%, 12% | 37%, 45%, 27% | Probably [the earlier attempt at a bridge](one-planner.md#a-new-firewall). Reconnections take 5.0 to 5.6 s at p99, against 5.6 to 5.8. |
| Its photos at p99, s | 18.6, 19.5, 17.7 | 20.0, 26.6, 20.9 | Not traced |
| A real balancer under a quota is offered 300 photos a second, busy | 48, 69, 56 | 33, 25, 31 at 272dbb5d | Its governor overrated its room. [That is mended in part.](a-governor-for-balancers.md#a-quota-again) |

The first five rows are virtual, at 272dbb5d for the carrier and b45fcbad for the restart.

## Dispatch and receipts carry the target

cf46680e's figures here are from the entries on [doors](doors.md#against-the-goals) and [receipts](shared-receipts.md#figures), which ran it in turn with earlier code. Its receipts were timed on a busy machine, where that earlier code took 0.60 to 0.83 ms of the ledger and 2.7 to 3.6 of the backend.

| Goal | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| 45 µs a message, with a 400th of the target on each backend | 261, 298, 263 | 39, 41, 33 | [21d0c538](the-depot-in-one-command.md#the-goals-on-quiet-machines), quiet, no LTO | Met. On a busy machine it took up to 80. |
| 20 µs with full backends | 84, 90, 88 | 17.5, 17.4, 17.1 | The same | Met |
| Their updates' p99 under 60 ms | 13 to 14 | 51, 51, 51 | The same | Met |
| 130 µs for a saved ping | (394) | 50, 63, 52 | The same | Met |
| Twice Mosquitto's pushes a core | (0.4 times) | 0.7, 1.0, 1.1 at 7,000 a second, and 1.3, 1.0, 1.1 at 20,000 | The same | **Missed.** The worker alone takes over half of Mosquitto's whole cost. |
| 90% of answers at four times, and normal in 10 s | (0 to 12%) | 110%, 105%, 90%, and normal in 6, 4, 6 s | The same | Met |
| 400,000 pings a second in one stream | (42,000) | 258,000 to 622,000 in nine runs, with a median of 475,000 | The same | **Missed** in the worse runs. The host withheld time in bursts. |
| A topic of 40,000 in 1.5 s | (4 to 9 s) | 3.5, 0.6, 0.8, 1.0, 6.4, 2.6 s | The same | **Missed** in three of six. The played phones shared the 8 cores. |
| A receipt: 2.3 requests | 4.24, 4.23, 4.20 | 2.5, and 2.36 with twelve backends | The same | **Missed.** A thin backend shares a proof among only six receipts. |
| 0.5 ms of the ledger | 2.19, 2.03, 2.24 | 0.62, 0.53, 0.84 | The same | **Missed,** for that reason, since each round trip costs 1 ms |
| 2 ms of the backend | 4.17, 3.86, 4.27 | 2.4, 1.9, 3.1 | The same | **Missed.** The photo's packets alone take 1.3. |
| Its p99 at most 300 ms longer | 140, 130, 124 | 341, 334, 353 | The same | Met |
| No longer on an idle fleet | 64, 64, 69 | 38, 33, 58 | The same | Met |
| An eighth of the target on 32 cores for ten minutes, under faults | | 187,500 phones held their rates, and did not recover once backends were killed. | f85b914c, quiet, no LTO | **Missed.** [Three kinds of needless work](the-depot-in-one-command.md#why-it-did-not-recover) kept it late, and have since been cut. |

## Each core serves twice the phones

| Goal, over cf46680e or the best peer | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| The slice's backends: 0.5 | 1 | 0.77, 0.84, 0.78 | 74969843, quiet | **Missed.** [Half of a light worker's cost is waking up cold](the-small-path.md), and the handovers' tail forbids longer naps. |
| Its fleet on sockets: 0.7 | 1 | 0.92, 1.02, 0.97 | The same | **Missed.** Watches spend in the balancers all that the backends saved. |
| With XDP: 0.4 | 1 | About 1, while falling behind | 272dbb5d, quiet | **Missed.** [Above](#on-xdp) |
| With photos stored: 0.65 | 1 | 1.03, 1.00, 0.90 | 272dbb5d, busy, at a twenty-fifth | **Missed,** for the first two reasons |
| Handovers within 155 ms, and photos' p99 within a tenth | | [Above](#the-slice) | | Met |
| A move: 0.5 | (0.82) | 0.64, 0.72, 0.73 | [The small path](the-small-path.md#a-second-look-which-gained-nothing), quiet | **Missed.** `Connection` was not restructured, since none of its functions has 2.5% of the profile. |
| An upload: 0.6 | (1.04) | 1.13, 0.89, 1.14 | The same | **Missed.** The kernel, the cipher and the copies have two thirds. |
| A handshake: 0.6 | (0.88) | 0.93, 0.86, 0.85 | The same | **Missed.** Nothing was changed for it. |
| 3,500 bytes a session in the slice | 5,602, 5,281, 5,287 | 5,271, 5,274, 5,223 | 74969843, quiet | **Missed.** [The slot and the courier's state alone are 3,320.](the-small-path.md#a-sessions-bytes) |
| A packaged balancer: 4 times nftables | (0.35) | 3.6, 4.7, 3.5. On a core that also makes the load: 5.1, 4.9, 5.1. | [XDP by default](xdp-by-default.md#a-cores-packets), quiet, thin LTO | **Missed** in two runs of three |
| The gateway, twice Caddy: small requests from many sessions, at 0 ms; 150 ms | | 5.3, 6.1, 4.7; 4.2, 5.2, 4.3 | [Gateways](gateways.md#a-long-path), quiet | Met |
| From one session | | 1.3, 1.5, 1.6 | The same | **Missed.** One session waits for round trips. |
| Downloads by many sessions, at 0 ms; 150 ms | | 1.5, 1.3, 1.3; 1.9, 2.1, 1.9 | The same | **Missed.** The kernel has a third of the CPU, and copies and the cipher another. |
| Uploads by many | | 1.9, 2.0, 1.1; 1.5, 1.1, 1.3 | The same | **Missed** |
| One session's large download; upload, at 150 ms | 0.18; 0.13 | 0.91, 0.90, 0.87; 1.2 | The same | **Missed.** Both gateways wait for round trips. |
| One machine plays and serves 500,000 phones | (250,000) | 250,000. At 375,000 all 32 cores were full. | [Watches](watches.md#what-stands-in-the-way), quiet | **Missed.** The simulator takes nearly twice the fleet's cores. |

The gateway ran again at b45fcbad, busy, for 2 or 3 s a row. These are its rates over Caddy's in three rounds. **Downloads by many sessions crawled in all six runs,** at 26 to 45 MB/s. [That was known](gateways.md#a-long-path) and is not mended: a burst starts the worker's credit from an idle rate.

| Round trip; sessions | Small requests | Downloads | Uploads |
|---|---|---|---|
| None; 1 | 1.2, 3.6, 1.3 | 1.2, 0.8, 1.2 | 0.6, 1.2, 1.5 |
| None; 1,000 | 3.6, 4.4, 3.5 | 0.30, 0.36, 0.24 | 2.5, 1.0, 1.7 |
| 150 ms; 1 | 1.0, 1.0, 1.0 | 1.0, 0.9, 0.9 | 0.9, 0.9, 0.9 |
| 150 ms; 128 | 1.1, 1.0, 1.0 | 0.54, 0.71, 0.50 | 2.2, 2.3, 1.3 |

The phones' library of b70f838e was timed under OkHttp beside Caddy, in six busy rounds, with no goal. Release 0.3 had taken 335 µs, 1,141 µs, 273 ms and 167 ms on a calmer machine. The two libraries were not run in turn, so a loss is not ruled out.

| | Over the session | Through Caddy |
|---|---|---|
| A small request, µs | 481, 468, 427, 347, 501, 1,319 | 395, 639, 335, 369, 353, 359 |
| One on a new connection | 1,378, 2,284, 1,371, 949, 860, 913 | 7,555, 3,163, 3,050, 3,476, 2,898, 7,910 |
| 20 MB up, ms | 923, 879, 512, 710, 346, 308 | 577, 359, 498, 499, 478, 510 |
| 20 MB down | 667, 647, 705, 597, 169, 205 | 488, 422, 420, 507, 408, 365 |

The smaller parts are done. [The roofline](the-small-path.md#the-roofline) puts a worker at 3.9 times its floor. A profile-guided build gave 0.68 to 0.72 where a plain one gave 0.77 to 0.85, and BOLT 0.65 to 0.71, so the package uses BOLT.
The simulator picks its shards by traffic. The manual's sizing, of 25,000 phones for a backend's core and 35,000 for a balancer's, leaves them about two fifths and just under half busy at the slice's figures.

## A deploy fails no request

| Goal | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| No request fails in 50 rolling restarts | (8 of 8 in flight failed, in four restarts) | 0 of 9,418 by grpcio, curl and Chromium; 0 of 2,919 by OkHttp and grpc-java; 0 of 1,275 by URLSession | [Deploys](a-deploy-fails-no-request.md#results), busy, one run each | Met |
| The same by HTTP on TCP | Not served | 0 of 10,506 | [Web clients](web-clients-on-tcp.md#results), busy, one run | Met |
| A lingering stream costs no more than an idle session's 21 kB an hour | (887) | 34 and 37 | Deploys | **Missed.** The phone keeps two sessions alive. |
| An app learns of a hung backend within 1.5 s | (12 s) | 0.33, 0.43, 0.47, 1.06 s, for an app that was sending | The same | Met |
| Browsers need no flag | They needed one | CI runs Chromium and Firefox. Chromium needs one flag to accept the test's private root for QUIC. | Web clients | Met, but for that flag |
| Readiness and a watchdog under systemd, why a driver dropped, bearer tokens, `PUT` of items, a wheel | None | Built, each with its cases | | Met |

## The balancers front any QUIC server

| Goal | Before | Now | Measured at | Verdict |
|---|---|---|---|---|
| Stock clients of Envoy and quinn keep every session | Not possible | `other-servers-keep-their-sessions` passes. After a new address, 120, 120 and 120 of 120 lived, against 36, 39 and 31 behind nftables, and 32, 42 and 26 behind nginx. | [The sidecar](the-sidecar.md) | Met |
| A sidecar takes 3 µs a packet | (8, in a prototype) | In runs of ten: 1.00, 1.06, 1.12. Alone: 3.2, 3.6, 3.4, and 5.1, 5.8, 4.7 at a light load. | The same, quiet, no LTO | **Missed** for lone packets. The kernel's write to the server takes 2. |
| The core runs alone, pools, the crate of IDs, and QUIC-LB's vectors | None | Built, each with its tests | [The core](core-and-applications.md), [pools](pools.md) | Met |

## Two million phones

| Goal | cf46680e | Now | Measured at | Verdict |
|---|---|---|---|---|
| A control that tells the machines' delay from the product's | None | [Bare twins](a-control-for-the-machines.md) | | Met |
| No session breaks, and no byte is wrong | (Met) | Met in three runs at 2,000,000, and with a third of the fleet killed. Before its mends that run collapsed, and broke 13,630. | [b70f838e and 74969843](two-million-with-the-governor.md), the latter with no LTO | Met |
| No promise is broken where the twins were on time | | 6, 101 and 154 late moves, of 4.2 million. P4 was broken 21,299, 6,065 and 11,659 times, and has no twins. | The same | **Missed** |
| The excess at p99.9 is within a tenth of the twins' | (1.6 s, with no twins) | 2,406, 1,800 and 2,035 ms, against 2,298, 2,474 and 2,918 | The same | Met, though twins repeat a loss slowly and are no lower bound there. The 200 ms were not shown. |
| An update's p99.9 is within 1 s of the twins' | | 7.9, 11.3 and 17.1 s | The same | **Missed** |
| The depot holds its rates on under 300 cores | (Collapsed at 200,000 updates a second) | 322,000 updates and 8,050 receipts a second on 140 cores, or 281 with the load. No check found a wrong answer or lost data. | [21d0c538](the-depot-in-one-command.md#the-whole-once), one run, no LTO | **Missed** narrowly, and the run did not pass. Two machines were starved, and the benchmark's failover manager stopped the ledger for 195 s. |
| Ten million sessions | | Not run | | Not reached |
