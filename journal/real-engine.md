# The real engine: millions of addresses, and many machines

## The problem

The fleet must see millions of source addresses as plain UDP, with no test mode in the product and no socket for each phone.
The test machines drop any packet that is not for their own address, and their links are slow.

## Choices

**One wildcard socket for each shard.** `IP_PKTINFO` lets it speak from any loopback address, and its port tells the reply's
shard. Sharing an IP between phones would take a socket for each port, or a raw socket and so root. Such addresses get an alias instead.

**The simulator's threads wake on a tick.** At 300 µs, waking was 14% of the profile of a shard. The tick is now 800 µs, and
the simulator's median lateness rose from 0.2 to 0.5 ms.

**A process group whose leader waits on a pipe** ends the nodes. A parent-death signal must be set between `fork` and `exec`, and
forking would copy the page tables of gigabytes of phones just when a node restarts. That was reasoned, not measured.

**Phones on other machines go by the schedule of faults.** A machine that loses power cannot announce it. The price is that a
stopped node must stay down for its whole grace.

## What the links carry

An echo server on an 8-core machine, and four senders. Each machine's traffic passes through one thread of a user-space tunnel.

| Datagrams a second, each way | Bytes | Lost | Round trip p99.9, worst sender | The tunnel's core |
|---|---|---|---|---|
| 100,000 | 200 | 0 | 6 ms | 83% |
| 160,000 | 200 | 0 | 69 ms | 96% |
| 240,000 | 200 | 16% | 2,859 ms | 100% |
| 60,000 | 1,300 | 0 | 8 ms | 74% |
| 100,000 | 1,300 | 0.4% | 171 ms | 88% |
| 160,000 | 1,300 | 13% | 839 ms | 100% |

A balancer's machine carries each datagram twice, once for the phones and once for the backends. So the phones' side is bundled.

With 16 balancers, Pelican's storm asks each such link for 100,000 datagrams a second out and 82,000 in, and 750 Mbit/s each way with
the bundles. The tunnel's thread cannot do that.

| Option | What we found |
|---|---|
| Leave the tunnel a core, by pinning our processes | No gain: 78% of its core either way at 100,000 a second |
| GSO runs | No gain: 160,000 a second in runs of 8 took the whole core, as single ones did |
| Fatter bundles | Bundles were already 1,000 to 7,000 packets a second. Datagrams of 4 to 30 kB were being lost at 1.2 to 1.7 Gbit/s |
| Several datagrams in one tunnel packet | Not built. One balancer sends one worker 240 a second, so there is nothing to gather |
| Fewer replies to moves and attacks | 1,336,000 a second down became 1,223,000, and 4.9 Gbit/s became 3.5. Not enough alone |
| **Direct return** | The balancer's link thread fell from 100% to 43%, and the excess p99.9 from 539 to 168 ms |

So a backend's machine can have an edge too. The balancers' public address is then the same loopback address on every machine.

## Loss that the scenario did not make

A flag that waived P8 for a whole run would have proved nothing. The checkers read packet numbers instead: a gap in the backend's
numbers, or a number of the phone's that later acknowledgements pass over, shows a loss inside the fleet. With no such loss, 0.1 to 0.5%
of handovers show one; a number that a backend skips on purpose looks the same. With 1% each way, 2.5% did. Only under `--lossy-fleet` does
that excuse a late handover. Otherwise it is only printed, which told a link that dropped packets from one that stalled.

## A wrong guess

Each shard first sent its own bundles. That worked for 12 shards and 2 edges. For 96 shards and 16 edges it comes to one or two
datagrams in a 2 ms bundle, and some 35,000 more packets a second each way on each balancer's link. One trunk thread on each machine
now bundles for all its shards, which bounds that at 8,000 for 16 machines.
