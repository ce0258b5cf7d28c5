# Bundles in the tunnel

## The problem

A trip through the kernel costs 3 to 5 µs whatever it carries, and GSO joins only datagrams of one length. In the slice a worker got 2.4 datagrams a trip and sent 1.5.
Sending was 45% of a balancer's profile and 12% of a worker's.

## The options

| Design | Result |
|---|---|
| One large datagram for each destination | A prototype took 0.85 to 0.91 of the fleet's CPU with jumbo frames, and 0.94 at an MTU of 1,500. It needs a setting or a search for the MTU. |
| Padding each short datagram to one length | Not built. It too changes the header, and saves no packets on a real wire. |
| Padding bundles to the length of the photos' datagrams beside them | Not built. Such a datagram may be a probe that the fleet's network cannot carry, and other phones' packets would be lost with it. |
| Bundles of 1,250 bytes, all but the last padded, so that GSO joins them | **Chosen.** Every tunnel carries an Initial of that length. |

A destination then takes one or two trips for each turn, at any MTU. The price is one more copy of each short datagram, and padding, which at worst doubles their bytes.
A phone's own datagrams keep their order, or the end of one response could fall behind the next and count as lost.

## Who gets them

A node says in its heartbeat whether it takes bundles, so one of an earlier release gets none. A balancer with XDP declines them, since its program would pass them up
to the sockets. A worker declines them while it has a sieve, which must judge each phone by itself. Messages and probes are never bundled.

## The gain

The slice's steady load for 13 s on a quiet 32-core guest, with thin LTO, from one binary with a switch. The runs were first, second, seventh and eighth of a series.

| | Without | With | With | Without |
|---|---|---|---|---|
| Backends' cores | 4.12 | 3.69 | 3.46 | 3.78 |
| Balancers' cores | 2.35 | 2.20 | 2.14 | 2.27 |

That is 0.91 and 0.93. **The gain needs full workers.** With 16 balancers and 400 workers, each pair has about one datagram a turn, and nothing to join.

For the same reason the balancer's own benchmark, whose 400 workers get datagrams of one length, shows no gain. On a guest that was short of host CPU its peak at 100 bytes was
80, 105 and 123 thousand a second, against 97, 104 and 131 for c18dcb62. At 1,200 bytes it was 70, 84 and 98 against 75, 83 and 88. Turns of 20 ms instead of 5 gave 80 and 124,
and 101 and 103. A full turn holds under two datagrams for each worker, so nearly every one makes its own trip.

## Holding the fleet's datagrams past a turn

Longer turns would gather more, but replies and the sieve wait for a turn's end, and [a queue of 20 ms](balancer-overload.md) sets off the phones' search. So turns stay at 5 ms, and only the datagrams
for the fleet wait longer. They wait while the thread cannot empty its socket, for 30 µs for each destination and 12 ms at most, to the end of that turn. A thread that keeps up holds nothing, and nor does one with few workers.

These are thousands a second: the most that one core delivered of six offered rates, from 150 to 400. One binary with a switch ran in turn on a shared Xeon guest, without LTO.

| | Without | With |
|---|---|---|
| 100 bytes | 220, 239, 240 | 246, 296, 390 |
| 1,200 bytes | 147, 162, 197 | 196, 244, 266 |

**The benchmark's peak had been misleading.** It gave either about 105 or about 300 for one binary, and we first took that for a threefold gain from longer turns. Its short trials ended before the sieve came,
so it often settled on a rate past the capacity. It now steps down from there. The rates in the section above may have that fault.

Past its capacity a thread delivers a third of its peak in this benchmark, whose senders ignore notices. Offered 450, it delivered 93, or 211 with no notices, or 339 with none and with the hold, in one run each.
A notice is a whole trip through the kernel, and the sieve counts it as half a datagram.

Beside c18dcb62, with the mended peak on both sides, the one quiet pair gave 327 against 334 at 100 bytes, and 243 against 211 at 1,200. **So the goal of 1.7 times is missed, and no gain over that release is proven.**
Two more pairs ran as other work filled the machine: 176 and 201 against 344 and 118, and 90 and 97 against 245 and 158.
