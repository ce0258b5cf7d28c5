# A flood at one connection ID

## The problem

Replays of one session all go to one worker, which must decrypt each to find it a duplicate. 500,000 a second are several times what a
worker's socket takes, so its other 5,000 sessions would lose most of their packets. Balancers may keep nothing for each session.

## Options

| Option | Why it lost |
|---|---|
| A rate limit for each ID | The victim loses 99% of its own packets, and a fast upload is capped |
| Drop every duplicate | A phone whose packets are raced sends only duplicates, and could never move |
| Pass only the ID's usual source | The same, for any move |
| **Watch busy IDs; in a siege, drop old copies and ration the rest by how much the source looks like a phone** | |

## What the tests changed

The model is 16 packet threads and a victim that moves every 500 ms (`tests/fleet/floods.rs`).

1. *32 repeats in a window start a siege.* An upload of 100,000 packets a second with 5% duplication was besieged within 11 ms. Repeats
   must now be most of the ID's packets.
2. *A source seen twice in 260 ms is a phone.* Of a million addresses, 13% met that, and used up the victim's allowance. 23,000 replays a second
   passed. At 33 ms, 13,800 do.
3. *Two classes of source.* When a siege begins, every old packet is new to the thread, so for 0.8 s a thousand forged addresses all looked
   like phones, and the victim lost packets. Runs of new packets tell them apart sooner, and each length of run has its own allowance.
4. *One allowance for every stranger.* A quiet phone is a stranger, so 150,000 made-up packets a second from forged addresses starved it. Letting
   every new packet through would hand that flood to the worker. Instead each thread remembers where IDs came from while they were quiet (128 kB),
   and new packets from there always pass; 9,695 of the made-up ones a second still do.
5. *A second allowance for strangers' new packets,* so that copies could not use it up. An uploader's packets are new to each of the other
   threads, and 19,941 replays a second passed. Half of the one allowance is kept for new packets instead.
6. *One place for each packet seen.* Two that shared a place evicted each other, and so were new every time. Each now has a choice of two.

| Forged addresses | The victim sends | Replays passed, of 500,000 a second | True packets lost |
|---|---|---|---|
| 1,000,000 | 2 a second | 1,391 | none |
| 1,000 | 2 a second | 1,246 | none |
| 1 | 2 a second | 80 | none |
| 1,000,000 | 500 a second | 13,909 | at most the first from each new address |
| 1,000 | 500 a second | 15,656 | the same |

The allowances are for each thread, so what passes grows with the number of threads in the fleet.

## A plainer guard

We later built one of 56 lines: for a busy ID, drop old copies and pass 16 of each young packet. In the same model it lost no true packet, and passed this many a second:

| Flood | Plain | Kept |
|---|---|---|
| 500,000 replays at a quiet phone | 5,118 | 1,392 |
| 500,000 replays at a phone that uploads | 234,823 | 13,946 |
| 150,000 made-up packets from forged addresses | 150,000 | 9,676 |

An upload is always making young packets, and each of 16 threads passes its copies. Half of the flood is more than a worker takes, so the guard stays.
XDP's detector only chooses the packets that the guard sees. Without it the kernel would forward all 500,000.
