# One governor for overload

## The problem

Past its capacity a worker had its kernel drop phones' packets, and told nobody. Unanswered phones searched for other ports and dialled second sessions, which cost more than what was shed. Three controllers steered one another with invented readings, and the simulator ran none of them, since its workers took no time.

## A worker on the virtual clock

`homing-fleet/src/round.rs` is the loop as a list of steps, which the real driver and the simulator both carry out. `deterministic/processor.rs` charges for each step.

The costs were first guessed, and then compared with cf46680e on real processes below capacity, on a slowed core of a busy virtual machine.

| One piece of work | Real | Virtual, at the peak |
|---|--:|--:|
| A move | 140 µs | 100 µs |
| A ping | 37 µs | Under 25 µs |
| A photo of 250 kB | 2.8 ms | 4.8 ms |
| A handshake | 450 to 1,000 µs | 490 µs |

That is a fit within a factor of two, and the real machine's own speed drifted by as much. The model has no cache, no naps and no bundles.

`old-shedder-on-the-virtual-clock.patch` runs the old shedder there. It was made against an early state of this change, whose phones were those of cf46680e and whose bytes cost more. On a tenth of a core, with a peak of 930 moves a second:

| Offered | Done | Needless dials | Normal after |
|---|--:|--:|--:|
| 3 times | 957 | 11,975 by 5,600 phones | 4 s |
| 3 times, under a quota | 568 | 17,180 | 7 s |
| 7.5 times | 724 | 116,919 by 14,000 | Not in 14 s |

So the virtual clock shows the loop of silence, but **understates the collapse**: a real worker did 201 to 312 moves a second at four times, of about 800. My guess at the reason is that the sieve turned bundles off.

## What was built, and each part's gain

All figures here are virtual and of one seed, at four times the capacity on a tenth of a core, unless they say otherwise.

| Step | Moves a second | Under a quota |
|---|--:|--:|
| Refusal by age alone, with phones that do not hush, at 3 times | **56** | |
| With phones that hush, and a bound on notices for each session let in | 640 | 112 |
| Balancers refuse for the worker, by an arc whose trailing edge is fixed | 660 | 345 |
| The arc's leading edge is fixed instead, and age leaves out only one stall | 839 | 556 |
| Gentler changes of the share, turns of 1.5 s, and waits of at most 2 s | 884 | 656 |
| The share follows the age, and not the count of refusals | 951 | 728 to 797 |

- **Refusing can starve serving.** When refusals come as fast as they can be made, the age rests above every threshold and nothing is served. Hence the bound of three notices for each session let in.
- **An arc must keep its leading edge.** Narrowed from the front, it evicts phones in mid-exchange and covers only those that it has served, so the worker idles for a whole turn. The balancer's own sieve had the same flaw, and mending it gave 408 → 435.
- **Refusals are a late signal.** A session that is let in brings three more packets a round trip later, and a quota bunches them. The share swung between 0.07 and 0.75 until it followed the age.
- **The place on the circle is the ID's,** not the address's. So a copy of a packet gets the packet's own verdict.
- **A worker decrypts before it refuses.** The prototype did not, so a forged packet could book a wait for its victim. Decrypting also lets acknowledgements and path responses through, which finish work.
- **The prototype's rule against early returns is gone.** A phone's hush now ends at any answer, so serving an early packet wastes nothing.

### Handshakes were served twice

The model's first find had nothing to do with the governor. At four times, a worker began 230 handshakes a second and finished 125. A client's repeat waited in the lobby behind its original, and began a new handshake once that had ended. Dropping such repeats gave 104 → 182 sessions a second, of a peak of 217. A change of the model's cost for bytes came with it, and explains a small part.

### Credit after a stall

A limit that begins at a light load says nothing of the capacity. Earlier tries grew it quickly, which made a lost third's moves later. Now, until uploads have made a queue, each upload that asks while the way is clear adds room for two. `blip-before-photos.toml` went from 45 to 515 photos in five seconds, of 650 taken. `third-is-lost.toml` did not change at all, because its flood of handshakes counts as large datagrams.

### Patience

A worker that has lately been busy tells phones its peak delay and a margin. These are `third-is-lost.toml`'s moves on seeds 1 to 3, on which the margin was chosen.

| Margin | p99, ms | p99.9, ms |
|---|---|---|
| Not told | 376 to 541 | 1,043 to 1,385 |
| 150 ms | 257 to 348 | 324 to 985 |
| 200 ms | 240 to 506 | 275 to 999 |
| **300 ms** | 239 to 242 | 275 to 999 |

Told at any load, it failed the test of many uploads on a worker that is only short of memory. So it needs a peak of 14 ms.

### A balancer's own overload

A balancer cannot read everything: a notice costs half of what forwarding does, and the kernel's drop costs nothing. So it keeps its sieve, and **there are still two mechanisms, not one.** These are at four times a thread of 4,000 datagrams a second, with 3,200 phones.

| Change | Moves a second | Needless dials |
|---|--:|--:|
| A notice says 4 s | 384 | 3,686 |
| It names the sender's turn | 408 | 4,048 |
| The leading edge | 435 | 3,644 |
| Notices get a tenth of the room, and not a quarter | 480 | 5,331 |
| They get 0.8 for the first 2 s | 409 | 194 |
| **They get 0.6 for the first 2 s** | 448 | 798 |

With 0.8, a real balancer that was barely past its capacity did 467 moves a second of 700, probably because a passing queue hushed phones for 4 s. So the larger part needs twice the capacity, and no wait is longer than the overload has lasted, and half a second. That balancer then did 704.

The virtual thread never dropped its stale queue, and the real one only when its sieve changed. Both now ask `Shedding::is_stale`. That gave 252 → 384 under a quota, and `tiny-quota-prolongs-a-flood` passes, though in part because the model is now truer.

## What failed

- A longer pass, a lower threshold for moves, and telling phones of the worker's own wait each changed the result under a quota by less than its noise.
- The larger part for notices under a balancer's quota: 372 → 259 moves a second, and still two dials for each phone.
- Finding a quota's queue after two cycles instead of four made it worse.
- A share for new clients helps only against floods. A client that is put off returns under an ID that no notice can refuse, so the worker still pays for one Retry for each. At ten times it does 91 handshakes a second of 217.

## Results

The loads are those of `bench/overload/play.py`, and work leaves out a load's first two seconds. On the virtual clock a worker had a twentieth of a core, or a tenth for photos, and a balancer's thread 4,000 datagrams a second.
Phones kept watch, as they now do by default. The tables above were made before they did. A peak is one load near the capacity, and no search. The balancer's under a quota is taken to be that without one, since that run had already collapsed, to 218.

| Virtual, three seeds | Peak | Four times | Ten times | Peak under a quota | Four times | Ten times |
|---|--:|--:|--:|--:|--:|--:|
| A worker's moves | 506 | 404–440 | 366–418 | 449 | 286–384 | 324–360 |
| Its handshakes | 102 | 88–90 | 54–70 | 98 | 67–74 | 12–15 |
| Its photos | 21 | 20–22 | 17–18 | 19 | 15–16 | 8–9 |
| Its pings, offered 3,000, 7,000 and 17,000 | 3,000 | 8,284–8,526 | 12,987–13,652 | 2,828 | 7,472–8,320 | 13,042–13,690 |
| A balancer's moves | 444 | 440–467 | 458–468 | | 190–338 | 79–358 |

After four times its moves, a worker was normal in 8 to 9 s, or 9 to 13 under a quota. Its backlog alone takes 7.5 s.

Real runs used three cores of a virtual machine whose other cores were compiling, with builds that had no LTO. The node had a tenth of a core, a fifth for photos and handshakes, and 0.08 if it was a balancer. The worker's moves and photos were measured one small change before the last.

| Real, in the order of the runs | Now | cf46680e |
|---|---|---|
| A worker, 3,000 moves | 802, 659, 1,299 | 312, 201, 148 |
| It is normal again after | 6, 10, 5 s | Never, in 10 s |
| 7,000 moves | 447, 706, 962 | |
| 4,800 moves under a quota | 1,256, 1,146, 968 | |
| 1,200 handshakes | 256, 328, 224 | 390, 158, 154 |
| 300 photos, where it stores 79 of 80 | 73, 48, 72 | 72 |
| A balancer, 4,000 moves | 827, 730, 976 | 742, 763, 1,144 |
| The same under a quota | 1,629, 1,368, 1,757 | 428, 1,244, 1,347 |

Only the worker's moves differ by more than the noise. No node was measured on a whole core, since two cores of phones cannot overload one.

## What stands in the way

- **A balancer's own overload** has since had [the governor](a-governor-for-balancers.md). Telling a phone costs about a ninth of serving its move, and a phone that is not told within 900 ms dials. Under a quota the sieve closes only after four cycles, when the queue is already stale. The cure that is left is to answer in the kernel, by XDP.
- **New clients under a quota.** Those older than 50 ms are dropped with no notice, and each then races further handshakes. A balancer should book their times at the worker's pace.
- **Links.** The expected failures `full-link-stays-full`, `lost-zone-leaves-sessions-unanswered`, `full-fleet-slows-moves` and `returning-carrier-waits` fill a link in front of a balancer. No node sees what is lost there, so none can refuse it. They need phones that send less, and I did not show that they cannot pass.
- **Watches fill those links too.** With them, `third-is-lost.toml`'s p99 went from 240 ms to 4,800 to 5,600 when they first landed. Now that a phone sends none while it knows of a load, it is 284 to 463 ms on seeds 1 to 6, and the p99.9 is 439 to 645. So `lost-zone-slows-moves` passes on its own seed only. `zone-loss.toml` has a p99.9 of 4,866 ms with watches, and 285 with none.
- **False alarms under stalls.** With real nodes stopped for a tenth of the time, 6,000 phones raised 74, 73 and 193 on three draws of stalls, where cf46680e raised 125 on the first. Moves' p99.9 was 394 to 454 ms. An earlier study traced such alarms to balancers' doubts, which I did not change, and patience reaches only the phones of a worker that has been busy.
- **Floods from many addresses** of replays or of handshakes look to a sieve like phones. I did not work on them, nor on photos under replays, nor on `quiet-phones-prolong-overload`.
