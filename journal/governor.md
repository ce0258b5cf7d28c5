# Making photos wait, so that nobody else does

## The problem

With a third of the fleet gone, `zone-loss.toml` asks for about 120% of its links. Every upload ran at once, the queues stood at 200 ms, and handovers had a
p99.9 of 3.9 s. The queue lies in front of the balancers, so no node can reorder it. The load itself had to fall.

All figures are from the virtual clock unless they say otherwise. "Half" is `zone-loss.toml` at half its size, which was used for tuning. Each figure is one seed,
and the p99.9 of one build varies by about 50 ms between seeds. The phone's side was changing during this work, so compare only within a table.

## Two governors

The signal is a heartbeat's round trip over the least one. It crosses the same queues as phones' packets, and needs nothing of a balancer.

| Half, with the release's phones | Handover excess p50 / p99.9, ms | Photos p99, s | Reconnection p99, s |
|---|---|---|---|
| No governor | 827 / 3,236 | 55.8 | 9.8 |
| A limit on how many uploads run | 80 / 930 | 20.5 | 4.2 |
| A rate of turns | 80 / 973 | 21.6 | 5.3 |

The two were even. The rate was kept, because handshakes, downloads and returns can spend the same allowance, and a slow upload cannot sit in a place.
Neither mended the p99.9, `carrier-returns.toml` or `saturated-link.toml`. A count of packets by kind showed why: those links were full of repeats, not photos.

## What each further change gained

| Change | Case | Before | After |
|---|---|---|---|
| A target of 5 ms in place of 10 | Half, p99.9 | 922 ms | 578 ms |
| Sessions that return from an outage take turns | Carrier, bystanders' p99; returning p99 | 908 ms; 3.6 s | 219 ms; 2.5 s |
| Only outages over 20 s count, since a rebinding looks like a short one | Zone, p99.9 | 424 ms | 244 ms |
| A full fleet challenges an address every 400 ms, and ignores trial ports while the old one works | Saturated, clear after the attack | 12.6 s | Never congested |
| Full at 15 ms in place of 25 | The same, two seeds | 11.7 and 11.3 s | Never congested |
| Unasked messages take turns | The same, before those two changes | 16.4 s | 13.1 s |
| A worker whose uploads have waited longer puts up with more delay | Half, photos p99 | 26.0 s | 21.7 s |
| Uploads are acknowledged at most every 20 ms while busy | Zone, photos p99, two seeds | 22.5 and 21.5 s | 20.0 and 19.0 s |
| Under a flood, only a repeated first packet gets a Retry; and less tolerance | Zone, five seeds: photos p99; p99.9 | 19.2-22.7 s; 254-353 ms | 16.8-19.6 s; 223-306 ms |
| Tolerance grows every 16 s in place of 10, so it still evens out the longest waits | Zone, means of 6 seeds and then of 12: photos p99; p99.9 | 18.4 s; 262 ms | 17.2 s; 242 ms |

The saturated link has two stable states. Once its queue passes about 60 ms, each phone that has not heard of the load sends nine packets for a ping, and a
move costs 18. No rule that we tried then cleared a 1 s queue in under 11 s. So the thresholds are low, and the link is kept out of that state.
That fails in 2 of 20 seeds that were not used in tuning, which take 12 to 13 s. It had been 9 of 20 while one upload's share of the packets was enough to discount the queue.

## What failed

- **One allowance for everything.** Handshakes starved behind a 6 ms target on any real machine: a balancer that could pass 1,268 a second got 48.
- **Full as soon as the queue is 15 ms.** A full fleet makes no copies, so each lost packet then costs 500 ms, and half's p99.9 was 1.1 s. A delay now counts for
  less the more large packets arrive, since those can be stopped at their source.
- **Learning the jitter while a limit is in force.** Each worker took the others' queue for weather, and some starved: photos p99 38 s.
- **Letting a busy fleet's uploads ignore 20 or 50 ms of queue.** The p99.9 rose to 321-424 ms, and photos were no quicker.
- **Acknowledging every 40 or 70 ms.** It gained nothing over 20, and passes `max_ack_delay`.

## A worker short of CPU

These are real processes, with the worker held to a tenth of a core on a busy machine, at about four times its capacity (`bench/overload/run.py`).

| Load, a second | Change | Work done before | After |
|---|---|---|---|
| 150 photos | The governor | 4 | 35 |
| The same | Counting the worker's own queue for less, since larger batches are cheaper | 35 | 49 |
| 500 handshakes | The kernel drops new clients' first packets while the lobby is backed up | 56 | 104 |
| 2,000 moves | The kernel drops whole senders ([the balancer's sieve](balancer-overload.md)) | 4 | 289 |
| The same | Phones repeat less when the fleet is full | 289 | 747 |
| 16,000 pings | The sieve | 590 | 1,095 |
| The same | Full packets keep half of the small ones' share, since piled-up pings fill packets | 1,095 | 5,918 |
| 2,000 and 3,000 moves, later | While the sieve is on, what has waited 150 ms is dropped unread | 230 and 88 | 722 and 346 |

A 150 kB socket in place of the sieve gave 4,873 pings and 152 moves. Discounting 25 ms of the worker's own queue in place of 10 did no more photos, and took
bystanders' p99 from 233 ms to 1.2 s.
