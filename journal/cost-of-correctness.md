# What the fixes after release 0.2.0 cost

At e3f8eee, [the newest commit measured](#measured-again-at-cfda583-and-e3f8eee), 64 phones store half as many photos in a folder, and a sixth as many on MinIO.
A lone photo takes three times as long in a folder, and seven times on MinIO. The close after a backend is killed takes about twice as long.
The packet path takes about 3% more cores. Four simulations of six kept every promise, with handovers as quick as the release's, and the other two proved nothing because the simulator fell behind.

The other sections measure earlier commits. At 4f5419b handovers were as quick as the release's and no run broke a promise, but the HTTP/3 gateway served a third fewer small requests,
and uploads through gateways were 12 to 19% slower. Before that, the packet path took about 3% more cores, one run of three broke P8 once,
and a ping's way to dispatch took over twice as long. Dispatch and Garage were not measured again.

## Method

Release 0.2.0 (5b1a92a) and a later commit took turns, three runs each with no warm-up. The later commit is d19b0ac for photos and gateways, and a2940c8 for the rest.
Each of the two sets had an otherwise idle AMD EPYC virtual machine with 32 cores, on a shared host. All traffic was on loopback, and the stores were on ext4.
Builds used `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, so these figures do not compare with those of builds with LTO.
Each cell lists every run, in order. Nothing was profiled.

| CPU seconds that the host withheld in a run | 0.2.0 | After |
|---|---|---|
| Photos and gateways | 0.5, 44, 15 | 18, 29, 5 |
| Packets and dispatch | 2, 1, 5 | 2, 28, 5 |

## Photos

`bench/store/run.py --seconds 4 --repeats 1` has 64 phones. No run failed.

| Store | Figure | 0.2.0 | After |
|---|---|---|---|
| Folder | Photos a second | 3,652; 2,069; 2,999 | 2,408; 2,493; 2,920 |
| | The bare client's | 5,244; 4,256; 4,245 | 4,178; 3,918; 4,401 |
| | Backend's CPU, ms a photo | 2.09, 1.93, 1.77 | 2.00, 1.91, 1.74 |
| MinIO | Photos a second | 1,373; 749; 1,295 | 972; 909; 1,096 |
| | The bare client's | 1,099; 645; 1,005 | 812; 840; 982 |
| | Backend's CPU, ms a photo | 1.13, 1.36, 1.13 | 1.16, 1.14, 1.08 |
| Garage | Photos a second | 52, 40, 47 | 40, 39, 41 |
| | The bare client's | 89, 72, 94 | 74, 79, 84 |
| | Backend's CPU, ms a photo | 3.16, 3.70, 3.45 | 3.63, 3.70, 3.37 |

The median rates fell by 17%, 25% and 15%, but each is inside the release's range, and the bare client's fell too.
The share of the bare client's rate is the fairer measure, and its median fell by about a tenth on each store.

`bench/store/run.py --seconds 2 --repeats 1 --phones 1` has one phone. A photo's time is the inverse of its rate. A run on Garage has only about 12 photos.

| Store | Figure | 0.2.0 | After |
|---|---|---|---|
| Folder | A photo, ms | 4.3, 4.5, 4.3 | 4.8, 4.7, 4.7 |
| | Backend's CPU, ms a photo | 2.49, 2.59, 2.52 | 2.79, 2.70, 2.74 |
| MinIO | A photo, ms | 6.8, 7.9, 7.6 | **14.7, 13.7, 14.9** |
| | Backend's CPU, ms a photo | 1.34, 1.53, 1.55 | **2.43, 2.48, 2.61** |
| Garage | Photos a second | 6, 6, 6 | 5, 6, 6 |
| | Backend's CPU, ms a photo | 6.15, 5.38, 5.00 | **8.18, 7.50, 6.67** |

## Gateways

The command is `bench/run gateway --routes tcp,http3 --sessions 5000 --seconds 2`, and then `--routes connect --sessions 1 --seconds 1`. No run failed.

| Route | Figure | 0.2.0 | After |
|---|---|---|---|
| TCP | Small requests a second | 20,604; 19,662; 20,964 | 21,169; 20,137; 18,485 |
| | Download, MB/s | 397, 115, 412 | 285, 370, 305 |
| | Upload, MB/s | 386, 346, 380 | 331, 358, 336 |
| | Peak memory, MB | 87, 91, 87 | 100, 101, 100 |
| HTTP/3 | Small requests a second | 9,058; 10,574; 10,616 | 8,732; 12,514; 9,545 |
| | Download, MB/s | 302, 325, 364 | 351, 301, 323 |
| | Upload, MB/s | 362, 305, 366 | 284, 279, 314 |
| | Peak memory, MB | 141, 141, 141 | 143, 140, 140 |
| `homing connect` | Small requests a second | 2,137; 2,098; 2,224 | 2,062; 2,115; 2,160 |
| | Download, MB/s | 250, 237, 234 | 239, 229, 242 |
| | Upload, MB/s | 260, 230, 244 | 234, 230, 227 |

Median uploads are 12% slower by TCP and 22% slower by HTTP/3, both below the release's range. TCP downloads are 23% slower, but too noisy to judge.
TCP forwarding holds about 14 MB more for 5,000 sessions.

## Packets

`homing sim scenarios/pelican-slice.toml` has 250,000 phones. No session broke, and no photo was left unfinished.

| | 0.2.0 | After |
|---|---|---|
| Cores of backends | 5.13, 4.93, 5.27 | 5.27, 5.35, 5.26 |
| Cores of balancers | 2.93, 2.85, 2.99 | 2.99, 3.07, 3.02 |
| Backend bytes a session | 4,420; 4,418; 4,425 | 4,431; 4,468; 4,431 |
| Handover excess p99.9, ms | 148, 148, 148 | 148, 149, 149 |
| The worst excess, ms | 289, 291, 199 | 352, 336, 311 |
| Median photo, ms | 669, 669, 669 | 669, 680, 669 |
| Explicit close p99, ms | 323, 323, 314 | **633, 623, 624** |
| The slowest close, ms | 7,799; 363; 364 | 672; 6,398; 835 |
| Violations | 0, 0, 0 | 0, **1 of P8**, 0 |

The run that broke P8 had 198,107 handovers. The host withheld the most CPU in it, and the simulator was up to 155 ms late, against 24 to 92 ms in the others.
Its trace was not kept, so we do not know whether the machine or the product was at fault.

`homing sim seeds scenarios/fleet/backend-killed.toml` ran once for each commit, since the virtual clock repeats itself. Neither run broke a promise.
The close went from 78 to 80 ms at p50, and from 311 to **614 ms** at p99, because [a verdict waits for a missed heartbeat](bugs/rejecting-firewall.md).
Reconnection went from 690 to 726 ms at p99.

## Dispatch

The command is `bench/dispatch/run --phones 100000 --seconds 5`. Every update was read once and in order, and no ping was lost before the kill.

| | 0.2.0 | After |
|---|---|---|
| NATS adds to an update, p99 ms | 5.3, 5.3, 5.7 | 5.3, 5.5, 5.4 |
| The same, with one server killed | 5.9, 7.6, 6.2 | 6.1, 5.9, 5.9 |
| A ping until it is heard, p50 ms | 3.2, 3.2, 3.3 | **8.7, 8.8, 8.6** |
| The same, p99 | 5.4, 5.5, 5.6 | **15.2, 15.2, 15.1** |
| The slowest ping, with one server killed | 56, 57, 57 | 116, 117, 116 |
| Pings lost to that kill, of 60,000 | 68, 217, 90 | 21, 63, 40 |
| Cores of NATS | 4.28, 4.81, 5.17 | 4.78, 4.97, 4.85 |
| Cores of backends, for dispatch | 2.17, 2.25, 2.35 | 2.34, 2.39, 2.34 |

The pings' delay fits the wait of up to 10 ms that an event has in its backend before it is published.

## Measured again at 4f5419b

Release 0.2.0 and 4f5419b took turns, with the same method, builds and kind of machine. Each run played `pelican-slice.toml`, both photo commands
with `folder minio`, and the gateway command for `tcp,http3`. No command failed. Bold figures are worse than the release's in every run, by a tenth or more at the median.

| | Figure | 0.2.0 | 4f5419b |
|---|---|---|---|
| Packets | CPU seconds that the host withheld | 1, 52, 44 | 20, 61, 40 |
| | The simulator's worst lateness, ms | 83; 589; 1,147 | 237; 1,324; 628 |
| | Cores of backends | 4.81, 5.46, 5.53 | 5.44, 5.80, 5.47 |
| | Cores of balancers | 2.79, 3.12, 3.19 | 3.12, 3.31, 3.13 |
| | Backend bytes a session | 4,367; 4,417; 4,418 | 4,399; 4,443; 4,408 |
| | Balancers' growth in memory, MB | 0.01, 0.26, 0.26 | **1.8, 1.1, 4.4** |
| | Handover excess p99.9, ms | 148, 152, 152 | 149, 155, 150 |
| | The worst excess, ms | 308, 282, 300 | 327, 214, 294 |
| | Median photo, ms | 669, 697, 695 | 671, 704, 688 |
| | Photos left unfinished | 1, 0, 0 | 0, 0, 0 |
| | Explicit close p99, ms | 317, 324, 323 | **625, 629, 627** |
| | The slowest close, ms | 354, 372, 391 | **667; 8,806; 666** |
| | Violations | 0, 0, 0 | 0, 0, 0 |
| Folder | Photos a second | 3,859; 3,587; 3,522 | **3,099; 2,942; 2,403** |
| | The bare client's | 5,578; 4,935; 4,937 | **4,172; 4,397; 4,362** |
| | Backend's CPU, ms a photo | 2.04, 1.57, 1.56 | 1.66, 1.73, 1.71 |
| | A lone photo, ms | 4.0, 4.3, 3.8 | 4.2, 4.7, 4.2 |
| MinIO | Photos a second | 1,259; 1,213; 1,270 | 1,149; 1,105; 1,195 |
| | The bare client's | 1,175; 983; 1,027 | 1,068; 960; 1,137 |
| | Backend's CPU, ms a photo | 1.14, 1.15, 1.14 | 1.07, 1.14, 1.05 |
| | A lone photo, ms | 7.9, 10.3, 8.8 | **13.5, 14.3, 13.5** |
| TCP | Small requests a second | 20,633; 18,923; 21,470 | 21,782; 19,278; 20,625 |
| | Download, MB/s | 403, 375, 425 | 336, 352, 398 |
| | Upload, MB/s | 423, 381, 384 | **311, 260, 373** |
| | Peak memory, MB | 85, 87, 86 | **99, 99, 94** |
| HTTP/3 | Small requests a second | 14,455; 13,201; 13,268 | **9,020; 9,414; 6,960** |
| | Gateway's CPU, µs a small request | 68, 75, 73 | **109, 104, 138** |
| | Download, MB/s | 357, 362, 382 | 337, 343, 365 |
| | Upload, MB/s | 378, 333, 344 | **303, 233, 314** |
| | Peak memory, MB | 142, 141, 142 | 126, 131, 127 |

Both commits took 8.6 cores at the median, but the host withheld much CPU from five of the six simulations, and the cores rose with it.
Turn by turn, 4f5419b took 13% more, 6% more and 1% less. The close of 8,806 ms came in the run that lost most to the host, and was not traced.
The folder's bare client slowed too, so the backend's share of its rate fell only from 0.71 to 0.67. On MinIO it fell from 1.23 to 1.08.
Nothing was profiled, so we do not know why a small request by HTTP/3 takes half as much CPU again.

On the virtual clock, `backend-killed.toml` closed in 613 ms at p99 and reconnected in 730 ms, and broke no promise.

## Measured again at a403972 and 49beba2

Each commit took turns with release 0.2.0, by the same method. Both ran the two photo commands with `folder minio`, and 49beba2 also played `pelican-slice.toml`.
The fall in photos comes from 71b00c8, since which a receipt waits for the balancers, and for the proven store to show the photo.

| Photos a second | 0.2.0 | a403972 |
|---|---|---|
| Folder, 64 phones | 3,625; 3,295; 3,554 | **2,077; 1,837; 1,847** |
| MinIO, 64 phones | 1,279; 1,111; 964 | **488, 451, 448** |
| Folder, one phone | 267, 250, 239 | **88, 88, 88** |
| MinIO, one phone | 113, 104, 103 | **25, 32, 26** |

For 49beba2 and its turns of the release, only `homing-cli` and `homing-store` were built, as `bench/store/run.py` builds them.

| | Figure | 0.2.0 | 49beba2 |
|---|---|---|---|
| All | CPU seconds that the host withheld | 2, 322, 326 | 608, 115, 160 |
| Folder | Photos a second | 3,937; 3,756; 3,187 | **1,184; 2,085; 1,863** |
| | The bare client's | 6,183; 5,182; 4,127 | 3,516; 4,612; 4,122 |
| | Backend's CPU, ms a photo | 2.08, 1.51, 1.73 | 2.73, 1.89, 2.08 |
| | One phone's photos a second | 262, 220, 237 | **88, 87, 87** |
| | Backend's CPU for those, ms a photo | 2.28, 2.75, 2.51 | **5.77, 5.41, 5.89** |
| MinIO | Photos a second | 1,051; 1,232; 1,052 | **366, 420, 413** |
| | The bare client's | 1,050; 992; 794 | 840, 956, 889 |
| | Backend's CPU, ms a photo | 1.22, 1.11, 1.30 | **3.49, 3.52, 3.35** |
| | One phone's photos a second | 105, 111, 94 | **25, 27, 30** |
| | Backend's CPU for those, ms a photo | 1.36, 1.35, 1.71 | **9.43, 7.45, 7.42** |
| Packets | The simulator's worst lateness, ms | 34; 2,830; 2,701 | 11,469; 8,495; 2,107 |
| | Share of the load that it offered | 100%, 94%, 94% | 64%, 64%, 96% |
| | Cores of backends | 5.00, 5.65, 6.14 | 5.30, 6.91, 6.22 |
| | Cores of balancers | 2.87, 3.36, 3.52 | 2.99, 3.81, 3.53 |
| | Backend bytes a session | 4,429; 4,817; 4,766 | 10,141; 5,340; 4,916 |
| | Balancers' growth in memory, MB | 0, 2.1, 2.4 | 3.1, 3.4, 3.0 |
| | Handover excess p99.9, ms | 148, 244, 254 | Unfinished; 1,072; 217 |
| | The worst excess, ms | 376; 1,095; 1,002 | Unfinished; 2,527; 1,141 |
| | Handovers left unfinished | 0, 0, 0 | 36,034; 0; 0 |
| | Median photo, ms | 669; 1,040; 957 | 833; 2,390; 764 |
| | Photos left unfinished | 0, 0, 0 | 32,823; 0; 0 |
| | Explicit close p99, ms | 319, 358, 355 | **16,319; 652; 636** |
| | The slowest close, ms | 366; 7,881; 2,796 | 27,263; 986; 690 |
| | Promises seen broken | None; P8; P8 | At least P2 and P4; P8; P8 |

No session broke. The numbers of violations and the traces were not kept. Only the release had a quiet run, so the simulations show neither a cost nor its absence.
The third run of 49beba2 is much like the release's two disturbed runs. But the second was far worse, though the host withheld less over that whole turn,
so the product is not cleared. The scenario needs playing again on a quiet machine.

## Measured again at cfda583 and e3f8eee

Each commit took turns with release 0.2.0, by the same method, and both played `pelican-slice.toml`.

| | Figure | 0.2.0 | cfda583 |
|---|---|---|---|
| Packets | CPU seconds that the host withheld | 41, 7, 7 | 24, 21, 30 |
| | The simulator's worst lateness, ms | 526, 65, 59 | 609, 562, 758 |
| | Handover excess p99.9, ms | 150, 149, 148 | 150, 150, 150 |
| | The worst excess, ms | 252, 304, 253 | 194, 309, 339 |
| | Violations | 0, 0, 0 | 0, 0, 0 |
| TCP | Small requests a second | 20,599; 20,041; 21,534 | 21,640; 22,359; 22,007 |
| | Download, MB/s | 400, 341, 422 | 323, 383, 342 |
| | Upload, MB/s | 437, 430, 416 | **397, 327, 338** |
| HTTP/3 | Small requests a second | 12,921; 13,489; 14,175 | **9,606; 9,865; 8,657** |
| | Download, MB/s | 350, 339, 359 | 363, 375, 333 |
| | Upload, MB/s | 343, 362, 346 | 343, 314, 301 |

| | Figure | 0.2.0 | e3f8eee |
|---|---|---|---|
| Packets | CPU seconds that the host withheld | 42, 78, 84 | 97, 12, 52 |
| | The simulator's worst lateness, ms | 480, 358, 628 | **3,353; 697; 2,964** |
| | Share of the load that it offered | 100%, 100%, 100% | 95%, 100%, 94% |
| | Cores of backends | 5.67, 5.81, 5.56 | 6.27, 5.73, 5.90 |
| | Cores of balancers | 3.19, 3.27, 3.16 | 3.40, 3.19, 3.26 |
| | Backend bytes a session | 4,432; 4,430; 4,473 | 4,734; 4,664; 4,684 |
| | Handover excess p99.9, ms | 151, 151, 155 | 167, 150, 158 |
| | The worst excess, ms | 249, 200, 848 | 271, 206, 253 |
| | Median photo, ms | 679, 680, 685 | 719, 681, 692 |
| | Explicit close p99, ms | 325, 312, 335 | **631, 621, 632** |
| | The slowest close, ms | 3,586; 358; 371 | 836; 671; 9,822 |
| | Every promise kept | Yes, yes, yes | Unproven, yes, unproven |
| Folder | Photos a second | 3,309; 3,715; 2,525 | **1,738; 1,719; 1,748** |
| | The bare client's | 4,817; 4,636; 4,750 | 5,249; 5,182; 5,020 |
| | Backend's CPU, ms a photo | 2.68, 1.57, 1.77 | 2.41, 2.32, 2.38 |
| | One phone's photos a second | 201, 213, 240 | **72, 63, 67** |
| MinIO | Photos a second | 1,202; 1,218; 1,352 | **219, 202, 206** |
| | The bare client's | 1,057; 860; 1,116 | 1,131; 1,045; 1,041 |
| | Backend's CPU, ms a photo | 1.26, 1.16, 1.06 | **6.42, 7.32, 7.19** |
| | One phone's photos a second | 91, 105, 104 | **15, 13, 15** |

No promise was reported broken in the two unproven runs. The release kept up under as much withheld CPU, so the later code may leave this machine, which the scenario keeps 90% busy, less to spare.
