# Bridges

## The problem

On a network that blocks UDP, a phone never connected. The session had to go on by TCP, and balancers had to stay free of connections (P4).

## Where a bridge sits

Only the last of these was built. The others were rejected on paper.

| Design | Why not, or why |
|---|---|
| A bridge is a balancer with no vote | It saves a hop. But every backend would send it heartbeats, and each rule of the quorum, relays and verdicts would need an exception. |
| Up through a balancer, and straight back from the worker | A dead balancer loses no reply. But a cut between one worker and one bridge needs a mechanism of its own, and bridges must be reachable from every backend. |
| Through balancers both ways | Resets, doubts, relays and a worker's choice of balancer work as they did. A bridged packet costs a balancer what any other does on sockets. XDP passes it up. |

**The address is scoped, and the rules are not told.** An address that was validated over TCP must get no UDP. The first plan was a `bridge` field in `Route`. The server compares
`route.remote` in some twenty places, and signs it into challenges and Retry tokens, so one forgotten comparison would break P6 or P7 with no test failing. The worker instead
gives the address an IPv6 scope that names the bridge's socket. No line of path validation changed.

**A dead balancer.** A phone behind a bridge cannot try another port. The bridge sends heartbeats every 50 ms, and compares balancers with each other, so its own pause blames none.
On the virtual clock a lost balancer gets nothing after 110 ms. One that answers heartbeats and loses datagrams needs a second rule: 100 ms with no answer turns that phone to the next.

**A slow phone.** Credit from bridge to backend would be a second flow control, with messages that can be lost. The bridge is a drop-tail queue instead: 128 kB in the kernel, by
`TCP_NOTSENT_LOWAT`. The tunnel can lose packets anyway, so the backend must keep its loss detection on this path.

## A flood through a bridge

I guessed that closing a client after 16,384 unanswered messages would stop floods, and a first trial seemed to agree: the flooders were closed, and a phone on UDP noticed nothing.
But a packet of an unknown version always draws an answer, and a flooder can reconnect. Its junk then enters the balancer by the tunnel's socket, where nothing was shed.
So that socket got a sieve, which passes heartbeats and replies.

100 connections sent 40-byte datagrams, about 4 million a second, through four threads of a bridge at one thread of a balancer. Debug builds, three runs each, in turn:

| | A UDP phone's median echo | Its slowest |
|---|---|---|
| Before | 185, 898 and 6,861 ms | 2,967, 1,060 and 6,861 ms |
| After | 0.5 to 0.7 ms | 112 to 144 ms |

A sieve of the tunnel's own was not enough. New phones that a full balancer turns away take that for a firewall, and came back by TCP, where no queue had
yet formed. In the simulator they cut the sessions opened from 450 a second to 50. So the public socket's sieve also serves the tunnel's, while that has none of its own.
One sieve for both was simpler, but it sheds phones on UDP for a flood through a bridge. On a machine with twice as much work as cores, the median echo was 9 to 38 ms with one
(four runs; slowest 1.0 to 1.8 s), and 1 to 5 ms with two (three runs; slowest 0.5 to 1.3 s).

The sieve names only a few hogs, so under so wide a flood honest phones on bridges are shed with it. While it sheds, workers hold back photos as for any overloaded balancer.

## Cost

A task and two buffers for each connection would not fit in 25 kB. So threads poll their sockets, rustls runs unbuffered, and a connection borrows its thread's buffers.

`bench/run bridge` gives the same clients and bytes to one thread of a bridge and one worker of nginx 1.22's stream proxy with TLS, on loopback, and checks every byte.
These are for a core of an AMD EPYC, with the kernel's time included: the median and range of three runs, taken in turn.

| | Bridge | nginx | nginx with 128 kB buffers |
|---|---|---|---|
| Uploads, Gbit/s | 8.6 (6.7–9.1) | 4.7 (4.2–5.6) | 7.7 (7.5–8.7) |
| Downloads, Gbit/s | 7.1 (6.6–7.7) | 4.8 (3.8–5.0) | 4.2 (3.0–4.5) |
| Echoes of 100 bytes, thousands a second | 83 (74–89) | 24 (21–26) | 25 (21–27) |
| Handshakes, thousands a second | 3.8 (3.4–4.1) | 1.4 (1.3–1.5) | 1.4 (1.3–1.5) |
| An idle phone, kB | 4.1 | 39 | 30 |

The bridge held 19,800 idle phones on 0.7% of a core, which is all that the machine's limit of 20,000 open files allows. So 100,000 have not been run, and would take 410 MB at that rate.
The kernel grew by 9.4 kB a connection for both ends, so by about 5 kB on the bridge's side. nginx held 4,000.

Wrong guesses and what is left:

- I wrote the unmasking with `array::from_fn` over 64 bytes, to help the vectoriser. On a Xeon, without LTO, it took 73% of the time. A plain loop over words took uploads from 3.7 to 11.4 Gbit/s, and the release profile's LTO to 15.5.
- I had hoped for twice nginx on bulk, and on uploads a tuned nginx is level with the bridge. Of an upload's time, 57% is the kernel's copies and page clearing and 15% is AES, so no change to the bridge's own code can gain over 1.4 times.
  Kernel TLS and zero-copy sends were not tried. Small messages gain most, since many phones' datagrams share one system call towards the fleet.
- Clients that each leave a 16 kB record unfinished held 19 kB before their hello, 21 kB in the handshake, and 25 kB with 4 kB of a request too. All were closed within 11 s.
- The parser's fuzzer ran 4.4 million inputs in ten minutes, and found nothing.
