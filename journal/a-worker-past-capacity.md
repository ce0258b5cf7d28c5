# A real worker past its capacity

## The problem

Repeats of `bench/overload` differed tenfold, and a worker with too many pings kept other phones' moves waiting for up to 18 s. We logged the sieve, the queue and the credit every 100 ms.

The benchmark had a fault, which is mended. All phones had 4 s to connect, so the larger loads began as a rush of handshakes.

## What the traces showed

**None of these is mended in the product.** [a-worker-past-capacity.patch](a-worker-past-capacity.patch) has a change for each.

1. One read of 64 bundles holds over a thousand small packets, and only a read measures the queue. The sieve needs growth in two periods in a row, and saw steps. The queue reached 3 s with no sieve.
2. Within such a read, the worker serves 512 packets for each 256 that it sends, so answers pile up.
3. Phones that a worker sheds are never told. 2,400 moves a second became 50,000 datagrams. Warned, they sent about 20,000.
4. One large datagram that passes a sieve of 1 in 256 counts as 255, which makes its sender a hog on a small node. That seems to be what kept opening the sieve.
5. The lobby books each datagram of a flight, and times cheap repeats as handshakes. It stayed about 1 s long, and unfinished handshakes piled up.
6. Under a quota the credit sees a queue of 0 or of 100 ms, and swings. The worker also takes its own long turns for a quota's pauses.

## The patch's figures

Each is one run on a busy machine, whose speed drifts by a fifth or more. They are from several stages of the patch, and no change was measured alone.
Those stages also told phones the length of the worker's own queue, which the patch does not. A star marks a load that was offered late.

| Load a second; cores | Figure | Before | After |
|---|---|---|---|
| Handshakes, 1,000 before and 800 after; 0.15 | Done, of a peak near 195 | 125 | 163 |
| 2,000 handshakes; 0.15 | Done | 100 | 143 |
| 400 photos; quota of 0.15 | Done | 17 | 107, 112 |
| 500 photos; the same | Done | 76 | 84 |
| 900 photos; the same | Done | 92 | 87, 93 |
| 400 photos; 0.15 | Done; bystanders' p99 | 68; 233 ms | 70; 221 ms |
| 900 photos; 0.15 | The same | 48; 278 ms | **39; 408 ms** |
| 2,400 moves; 0.08 | Done | 262* | 546, and 240* side by side |
| Pings, 16,000 before and 14,000 after; 0.08 | Bystanders' p99 | 5.3 s | 3.0 s |

So the gain is fairly clear only for handshakes, and photos at ten times may lose. A stage just before the patch passed 3,000 fresh seeds.

## What failed

- **Holding the credit's limit while little is lent,** or until there has been room. `virtual-pings-10x` then took up to half a minute longer, and bystanders' p99 went from 163 ms to between 212 and 3,996.
- **Warning phones within 100 ms in a rush of photos.** Bystanders' p99 went from 233 to 346 ms at four times, and from 278 to 1,037 at ten.
- **A longer queue for the worker's credit** (35 ms for 12) gave 48 photos a second for 64. **Dropping a stale queue at 750 ms** in place of 150 gained nothing.
- **24 runs at once on 32 quiet cores.** In 65 of 72 runs the load was offered late, so they are void. The other seven shared that machine, and did 2 to 67% of the peak. No session broke. Use a few `--nodes`.

## Single changes under a quota

A debug build with 0.04 cores was offered 6,000 pings a second for 10 s, three times for each row. Six runs shared six cores of a busy machine, and all but one offered their load late, so these are only leads.

| Change | Longest wait in the socket, ms | Bystanders' p99, s |
|---|---|---|
| None | 684 to 820 | 2.8 to 5.8 |
| A: the queue's measure ages between reads | 674 to 1,539 | 3.4 to 6.6 |
| A, and small reads behind a queue | 1,182 to 1,318 | 3.6 to 9.0 |
| A, and B: a pause of 100 ms does not hide the queue | 1,021 to 1,312 | 4.6 to 12.4 |
| A and B, and a strained worker drops a stale queue before it has a sieve | 505 to 896 | 3.0 to 7.1 |

None was kept. In two traces at 0.08 cores, the queue grew for 1.0 and 1.8 s before the worker counted as strained, and the sieve followed within 0.4 s. So the proof of strain is the next thing to change.
Reading the code for this found [another fault](bugs/late-answers-wait-for-credit.md), which is mended.

## Estimated floors

- A phone whose photo waits still costs a request and a keep-alive, about a twentieth of a photo. That leaves about 85% of the peak at four times, and 55% at ten.
- When pings step to k times capacity at five a phone, answering each phone once takes k/5 s. The kernel cannot tell a move from a ping, so 250 ms needs a mark on moves.
