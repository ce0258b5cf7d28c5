# Measuring the balancers

## The problem

With no network card, the rig is veth pairs and other cores of the same machine. It must be faster than what it measures,
treat Homing and its peers alike, and share nothing between cores when it measures scaling. At first it did none of these.

## Making load

It took three generators before the rig was faster than what it measures. Its limit, in millions a second:

| Generator | Limit | Why |
|---|---|---|
| Packet sockets | 2.3 | Sixteen senders queued for one ring's lock, and then for their own system calls |
| Frames cloned by a broadcast redirect | 1.9 | Each clone took and freed a whole page |
| UDP GSO runs, filled in by an XDP program | 5.0 | |

At first the sink slept between packets, and nginx spent a fifth of its core waking it. It now polls.

## nginx was handicapped

We published 3.9 and 2.8 times nginx, with nginx at 17,000 to 29,000 packets a second against 85,000 on the prototypes' rig,
and put the gap down to uneven traffic. That was wrong. In the loop described below, on the same traffic, nginx made over 100,000.
The rig held back interrupts for only 20 µs, so a timer and two context switches came with nearly every packet, and the
slower balancer paid more of them. At 200 µs, for both, nginx made 123,000 to 155,000 and the ratio fell to 2.0.

## Scaling

With generators and sinks on 24 other cores, a mirror on eight cores did 1.6 times what it did on one. We did not trace that.
Every frame's page was taken on one core and freed on another, and all 32 virtual CPUs were busy.

Now frames circulate. Each end of the veth has a queue for every core, chosen by the sender's core, and the sink turns a
checked frame into the next client's. Only the measured cores are busy, and in the kernel nothing is allocated. Eight separate
balancers, in their own namespaces, take turns with the one under test and show what the machine allows.

The loop's own work counts against the balancer, so it has to be small:

| Making a frame | The mirror, ns a packet |
|---|---|
| A record of 160 bytes drawn at random from 16 MB | 406 |
| The records in the order of sending | 185 |
| Records of 56 bytes, and no helper calls | 108 |

The balancers that wait for their turn still answer 400 workers' heartbeats, on the same cores. In one profile of sockets at 100 bytes, which scaled 6.6 times against 6.8, the
eight idle ones took 3.9% of the cores in the threaded balancer's turns. It took 0.5% in theirs, and their own control threads 1.8%. That leans against the threads by about as much as they trail.
We left it in: without heartbeats an idle balancer doubts its workers, and one started for each turn would be cold and unpinned.

## Loss

A veth's ring holds 256 frames, a tenth of a millisecond at XDP's rate, so even the mirror was lossless only at 284,000 a second.
A CPU map of 8,192 frames now stands ahead of it. That costs the balancer's core about 90 ns a packet (the mirror fell from 4.7 to 3.3
million), so peaks are still taken without it. Frames that the sink's own ring refuses had left the balancer, and do not count as its loss.

## What is left

When other cores feed it, the balancer's core waits for each frame's descriptor, which lies in the frame's own memory and was
just written by another core. That wait, in `veth_poll`, was 28% of XDP's time at 100 bytes and 42% at 1,200. It depends on which
cores the host has paired, which we cannot choose. The deep ring did not hide it: 1.7 to 2.0 million at 1,200 bytes, against 1.9 to 2.8.

One machine, whose virtual CPUs waited for the host's about a third as long as they ran, held the mirror to 1.2 million. There
XDP made 1.3 to 2.9 times nftables and eight cores 1.3 to 2.4 times one, which measured the host.

## Delay at one load

Delay at half of each balancer's lossless rate compares them at loads that differ thirtyfold. So it is now also taken at 25,000 packets
a second for all. Scaling is measured at every size. The subject `pinned` became `unpinned` when the balancer began to pin itself.

## Comparing two XDP programs

Ten fed rigs started together and given turns held even the mirror to 0.7 million a second. We did not trace it; each keeps its heartbeats and its
polling sink on the same cores. Swapping the program on one rig works. Even so, turns of one fed rig differ by 100 ns or more within a second, so
a gain of 50 shows only in the median of many.
