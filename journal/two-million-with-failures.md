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

The numbers of runs were fixed beforehand, and [the results](../docs/results.md#at-scale) have their figures. The runs without a store were of fecb14d.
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
