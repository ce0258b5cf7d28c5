# One credit for all that can wait

## The problem

Past capacity a node did as little as a quarter of its peak. Turns were granted at a rate, so 499 uploads ran at once. A phone that was shed searched for another balancer.
A dial was never told when to return, and old pings ranked with moves.

Figures are from the virtual clock, one seed each, unless they say otherwise. The phone's side changed during the work, so compare only within a row. "Moves", "pings" and
"handshakes" put one balancer thread of 4,000 datagrams a second at ten, ten and four times its capacity. "Photos" is a thread of 9,000 at about four times.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Credit in flight, in place of a rate | Photos a second | 24.7 | 25.7 |
| Old pings ask for credit, with a trickle of 100 kB/s and a least limit of 32 kB | Pings, bystanders' p99 | 6.4 s | 5.5 s |
| The same with 30 kB/s and 4 kB | | | 183 ms |
| Backlogs go in full packets while the fleet is only busy | Pings, backlog gone after | 36 s | 23 s |
| Handshakes leave bulk a fifth of the sieve's room | Pings, bystanders' p99, three seeds | 2.0 to 3.3 s | 161 to 184 ms |
| Bulk takes no room from small packets | Moves done in a shorter storm, a second | 388 | 507 |
| Notices to new clients | Handshakes: started; late moves | 204,000; 86 | 164,000; 1 |
| Notices to sessions, with half of the room | Moves, datagrams | 779,000 | 588,000 |
| With patient phones: a quarter of the room, and a wait of 4 s for 2 | The same | 319,000 | 291,000 |
| Uploads avoid a lane from 2 ms of queue, not 5 | Zone loss, p99.9, two seeds | 294, 339 ms | 217, 217 ms |

Three changes came from real processes under a CPU quota, on a busy machine, where a worker could do about 85 photos a second. It fell to 15, because the quota's pauses made it shed
what it had just let in. With those discounted it still dipped to 7: its own slowness let uploads lapse after 300 ms, and it admitted hundreds more. With a lapse of 1 s that
can be undone, it did 50 to 120 in most seconds. The warning of quiet phones in a rush came with these, by arithmetic (ten packets saved for one), and was not measured alone.

## What failed

- **Lending 32 kB at a time,** which Homing's client heeded. The queue was no shorter, and photos fell from 26 to 20 a second. Each part costs a short packet, a grant and its acknowledgement.
  [credit-in-parts.patch](credit-in-parts.patch) has the receiver's half.
- **Telling every new client.** It cut the handshakes started to between 23,000 and 30,000, but those done during the rush from 308 to about 120 a second. A notice costs a sixth of a handshake,
  so at four times capacity the two goals exclude each other. Work done is the promise, so returning clients come before notices.
- **Putting new clients off for 1 s whenever the fleet was full.** With that and a threshold of 8 ms, a lost zone's p99.9 was 361 to 541 ms. With neither, it was 206 to 232.
- **Shedding small packets only past 60 ms.** Moves done fell from 426 to 388 a second.

## Each older mechanism, taken out

We expected credit to replace most of them. It replaced the two allowances, the lobby's famine, the worker's narrowing of newcomers and the gathering of messages.
The rest helped, so the code grew by about 600 lines.

| Without | Case | With it | Without it |
|---|---|---|---|
| The wait of returning sessions | A third of `carrier-returns`, bystanders' p99 | 138 ms | 1,232 ms |
| The wait of unasked messages | `saturated-link`, seeds that fill | 1 of 6 | 12 of 12 |
| The lobby | Real, handshakes at 4×: work; bystanders | 70%; 157 ms | 89%; 1,897 ms |
| The worker's sieve; its dropping of stale packets | Real, moves at 4×, offered late | 51% | 1%; 2% |
| The worker's early strain | Real, photos at 4× | 87%; 257 ms | 62%; 682 ms |
| The balancer's sieve | Real, photos at 4× | 93%; 203 ms | 27%; 2,664 ms |
| Hogs | A flood from one address, moves' p99 | 94 ms | 17.9 s |
| Answering only repeats under a flood | Photos a second | 6.2 | 0.4 |
| Passing jammed lanes | Zone loss, late moves | 159 | 491 |
| The gauge's doubt | `stalling-balancers` | No difference | Kept for [stalls](stalls.md) of other lengths |
| The guard | `one-session-replay` | No difference | Kept: it saves a worker's CPU, which this clock does not count |

## Real processes

`bench/overload/run.py` held each node to 0.06 to 0.13 of a core, with 16 runs at once on 32 cores. That was too many: repeats differ up to tenfold. A star marks a load that was offered late, which is void.
Cells give the work done over the highest load that the node kept up with, in percent. The balancer's pings without a quota, and its handshakes with one, did not finish in the time.

| Node and load | 2× | 4× | 10× | 4× under a quota |
|---|---|---|---|---|
| Worker, photos (one run, before the quota's changes, but for the last column) | 89 | 55 | 66 | 57 |
| Handshakes | 119, 104, 58 | 74, 74, 132 | 86*, 58, 54 | 51* |
| Moves | 117, 100, 127 | 82, 105, 87 | 80*, 103*, 131 | 68 |
| Pings | 20, 211, 206 | 339, 122, 436 | 221*, 103*, 21 | 53* |
| Balancer, photos | 65, 108, 81 | 95, 95, 92 | 83, 70, 70 | 29 |
| Handshakes | 104, 99, 123 | 58*, 66*, 46* | 14*, 9*, 21* | |
| Moves | 46, 153, 158 | 130, 72, 44* | 3*, 0*, 37* | 69* |
| Pings | | | | 14*, and a session broke |

## What is left

- A balancer under a quota was [mended later](a-balancer-under-a-quota.md).
- A real worker under too many pings keeps bystanders waiting for 0.5 to 18 s, where a virtual balancer does not. That is not traced.
- A returning carrier's p99 is 2.0 to 2.6 s, as before, though it was 1.2 to 1.4 s at a third of the size, with one balancer.
- A lost zone meets 300 ms on seven of ten new seeds (201 to 408 ms). Where it was traced, one lane had a long queue.
