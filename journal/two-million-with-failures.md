# Runs at scale for release 0.2

The machines are guests on shared hosts, and each one's traffic passes through a user-space tunnel that carries about 170,000
packets a second. They were taken as they came. Times are in ms.

## Rehearsals, before the code was final

| Run | Outcome | What was learnt |
|---|---|---|
| A quarter of Pelican, 13 machines | Excess p99.9 328. 911 late handovers, 2 of them the product's | The link timing works. Hosts withheld 406 s |
| `store-and-dispatch.toml` | No update was read twice or out of order. The store did not come back after its power loss, so P10 was not judged | Garage syncs photos, but not the key and layout that it was set up with minutes before. Run `sync` after setting it up. With the store out of quorum, backends saw the stall up to 2 s apart and sent phones to each other, which ends sessions by draining and loses nothing |
| `pelican-slow-router.toml`, 59 machines | No session broken. Excess p99.9 410; 8,524 late, 328 the product's | One host withheld up to 4.2 of a backend machine's 6 cores for a minute |
| `third-lost.toml`, 31 machines | Survivors' excess p99 2,720. The others' pings p99 64,225: they got no session until the flood had ended | A fault of the product: see below |
| All photos for 1,200,000 phones, 65 machines | No session broken. Excess p50 139 and p99.9 1,701; links were in trouble 33% of the time | That is more than 400 cores of these machines carry, so the final run has half as many |

## Handshakes starved under a flood

The flood kept a queue standing at the balancers. The governor took it for its own work, and cut handshakes to its floor of three
a second on each worker. Forged ones took their share of those, since too few were in progress to start Retry.

On the virtual clock, junk at 101% of a link with a queue of 30 or 50 ms did not show it. With a queue of 200 ms, 84 of 1,000
phones got a session in 19 s. While first packets are held up, unproven addresses now get a Retry, and a ration of handshakes passes
the governor, doubling each second to 333 a second. That gave 730 of 1,000, the rest being the link's own loss.
The two changes were not measured apart. `crates/homing-sim/tests/floods.rs` is the test.

## A phone that was told the fleet is full

Such a phone waits 4 s before it tries another port, and believes the news for 30 s. In the storm some workers say so, and a
balancer is killed 5 s later, so pings behind it took 3,955 at p99. Each change was tried by itself on the virtual clock, with five
seeds of `zone-loss.toml` and 15 of `saturated-link.toml`:

| Change | Zone loss, excess p99.9 | Saturated link, seeds that congest; time to clear |
|---|---|---|
| None | 236 to 299 | 0 |
| Believe "full" for 3 s | 226 to 328 | 0 |
| Wait 1 s | 240 to 267 | 0 |
| Wait 400 ms | 230 to 250 | 1; 28 s |
| Say "full" only after 500 ms | 232 to 275 | 9; 13 to 21 s |
| The first, second and last together | | 9; 30 to 46 s |

The shorter waits look free until a link does saturate, and then they double its recovery. None was kept.

## The final runs

The numbers of runs were fixed beforehand, and [the results](figures-before-the-proof.md#at-scale) have their figures. The runs without a store were of fecb14d.
Only the store's claims and some checks changed after it.

- **The storm.** The product's late handovers that were read came in it, and lost packets inside the fleet or waited at a worker. Hosts withheld 3,300 to 3,800 s
  of processor time in a run. The likely cause is that a starved worker reads its wait as a queue and stops sending copies, as the audit saw on one machine. It was not tested at scale.
- **Photos.** In the third run they took 36 s at p99, against 2.8 s in the first, and backends' sockets dropped 75,650 datagrams against 1,074. This was not traced.
- **The flood.** With the ration of handshakes, a ping that met the fault took 10 to 15 s at p99, against 64 s without. The two runs differ mostly in the simulator's own lateness.
- **The store.** The first run, of fecb14d, [lost a photo](one-photo-without-create-if-absent.md#a-photo-with-a-receipt-was-lost) of 1,554. The second had the first half of the fix, and read back all 3,260.
  The third, of 099e129, had all of it. Their phones were sent elsewhere 13,473, 13,073 and 14,395 times, and the first two had 726 and 22 late handovers on stalled links.
  One more attempt between them started no phone, because its start time had passed.
- **Phones sent in circles.** Garage on those machines stores fewer photos than were offered once a node fails. Each backend then finds it stalled every 10 to 30 s,
  and sends its phones to whichever has not yet. [A later rule](whose-trouble.md) ended that.

## A second series

### Tracing the first

Nearly all of the product's late handovers had lost a packet inside the fleet, and they clustered by balancer. A sixteenth of the load on four machines, with the kernel's counters logged, showed three things.

- A balancer's machine drops bursts at its network card, and the soundings are too few to see them. The simulator now reads that counter, so such handovers are put down to the link. That can also hide bursts of our own making.
- Backends' machines were 75 to 85% busy, and balancers' and phones' were not. The 400 cores were dealt again: 16 × 5 for balancers, 26 × 8 for backends, and 16 × 7 for phones.
- Workers at an eighth of a core called themselves full, and stopped sending copies. [That is mended](stalls.md).

So the gain below comes from the product, the layout and the machines' weather together. They were not measured apart.

### The runs

All are of 350c820, and [the results](figures-before-the-proof.md#at-scale) have their figures. The first series had 341 to 461 at p99.9, 82 to 176 late handovers of the product's, and 3,600 to 4,000 for a ping at a fault.

- **The misses at p99.9.** The bound allows 4,056 handovers over 200. Only 126, 503 and 211 were over it without meeting trouble. In the third run nearly all came in the storm's four seconds. Fourteen of the 16 balancers' machines
  then dropped packets at their cards, two of them over 120,000 each, at 104,000 to 147,000 packets a second. Some workers called the fleet full, so a move that lost a packet took up to 4 s.
- **The product's eleven.** Each had lost one to five packets inside the fleet, and none had been told of a full fleet. In the second run, balancers' counters were logged through the storm. Both of that storm's cases fall in half seconds when their own
  balancer's socket dropped 1,700 to 2,700 packets, or within a second of one. A balancer sheds for a moment after its thread or the edge stalls, and a narrowed one has a single socket to overflow. Which of the two it was is not known, and the other nine were not matched to a counter.
- **All photos.** 1,421 of the 1,881 handovers over 200 met no trouble. The networks force 139 at p99.9, and a handover is 77 at the median where the slice on one machine has 50. The likely cause is that with replies through the balancers, each of its four legs crosses two real links and waits in a bundle.
- **Pings at a fault.** A second port meets the dead balancer one time in 16, and the run also kills a backend, whose pings wait a second for a new session. The report does not part the two.
- **A third lost.** The P4 counts that were read came 4 to 7 s after the fault, through surviving balancers, while the flood fell on four balancers in place of six. They were not matched to a counter. The balancers' sockets dropped 2.9 million packets, paused ones included.
- **The store.** A rehearsal reported 16 photos as missing. They were the first two reads of each of eight readers, made while Garage's gateway still waited for a destroyed node, and the check had taken any failed read for a lost photo. That was inferred, since the machines were gone.
  The check now tells the two apart. Two runs of e0665b5 then read back all 3,420 and 1,747 photos. The audit's fixes came after them, so two more were made. Few photos are stored once a store node is destroyed, because Garage stalls for about 40 s.
