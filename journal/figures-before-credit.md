# Figures from before credit and bundles

These stood on the results page at 3e4b7b8b. Those marked § are of about that commit, ‡ of a commit between 0.2.0 and c18dcb62, and the rest of c18dcb62, or shortly before it if marked †.

## Overload

`scenarios/failures/run.py` plays these on the virtual clock. The five seeds were also used in tuning.

| Case | Release 0.1 | Five seeds, at 653945b‡ | Goal |
|---|---|---|---|
| `zone-loss`: handover excess, p99.9 | 3.9 s | 289–**382** ms | 300 ms |
| The same: reconnection and photos, p99 | 12 s; 58 s | 3.2–5.5 s; 16.4–19.3 s | 6 s; 20 s |
| `carrier-returns`: bystanders' excess, p99.9 | 2.9 s | 188–344 ms | 400 ms |
| The same: the returning phones', p99 | 5.9 s | 2.2–2.5 s | 3 s |
| `saturated-link`: time to clear a queue of 100 ms, and of 1 s | 8 s; 32 s | 0.4 s; **10.3 s**, on the seed that fills it | 3 s; 6 s |

**`zone-loss` misses its handover goal on three seeds of five,** where release 0.2.0 took 211 to 263 ms, and it breaks P8 17 to 157 times. A later change to redialling cut reconnection on two seeds from 3.2 and 3.4 s to 2.3 and 2.8 s‡.
It also raised their misses of P8 from 17 and 46 to **19 and 98,** of 32,000 moves. The excess was not recorded again.

**The saturated link fills on about one seed in five.** That seed breaks P8 291 times and P4 twice with the short queue, and 687 and 335 times with the long one‡.
Under an attack that always fills it, the two queues take **7 to 9 s** and **10 to 13 s** to clear†. The checker counts moves that wait for a turn in a
full fleet against P8, which is about 3,400 when a carrier returns. It counts 1 to 3 of those against P4 too.

`bench/overload/run.py --first 2` gives one node a tenth of a core, in slices of 0.2 ms. It finds the peak in one kind of load, and offers about two and four times that.
It ran once†, and single runs vary by a quarter. The goals are 90% of the peak, a recovery in 3 s, and 250 ms for bystanders beside photos and handshakes.

| Node | Load | Peak a second | Load over peak | Work done | Bystanders' excess p99, ms | Recovery, s |
|---|---|--:|---|---|---|---|
| Worker | Photos | 73 | 2.0; 4.0 | **11%; 62%** | **449; 284** | **Never; 6** |
| | Handshakes | 156 | 1.5; 3.0 | 100%; **74%** | 162; 181 | 0; 0 |
| | Moves | 1,167 | 2.0; 4.0 | 90%; **62%** | 10,109; 15,811 | 3; **8** |
| | Pings | 16,718 | 1.7; 3.3 | 100%; **28%** | 13,312; unfinished | **12; never** |
| Balancer | Photos | 95 | 2.0; 4.0 | **72%; 85%** | 175; 195 | 0; 0 |
| | Handshakes | 1,516 | 2.0; 4.0 | 100%; **85%** | 214; 235 | **12**; 3 |
| | Moves | 2,113 | 1.9; 3.8 | 100%; **65%** | 8,032; 17,596 | 2; **9** |
| | Pings | 24,940 | 1.8; 3.7 | 100%; 95% | 17,072; unfinished | **Over 15** |

No session broke, and no node passed 168 MB. A likely cause of the worker's collapse in photos is mended, and it did not recur in six runs. The simulator was late in the worker's last run of pings.
The kernel takes 1,146 ns to drop a datagram, but on loopback the sender pays that, so it excuses no miss. Release 0.1 was not measured by this method, and neither was a container's CPU quota, whose pauses are longer.

## Backends

`bench/run backend` times one worker beside quinn 0.11, s2n-quic 1.91 and quiche 0.30, with 20,000 sessions on loopback and the kernel's time
included. These are medians of three rounds on a busy machine†. The goal is half of the best peer's cost.

| | Alone | In a fleet | Best peer | Alone over the peer |
|---|--:|--:|--:|--:|
| Bytes for an idle session | 4,529 | 4,483 | 18,742 | 0.24 |
| Echo at 10,000 a second, µs | 22.5 | 16.1 | 54.9 | 0.41 |
| Its median delay, ms | 1.66 | 3.37 | 0.16 | |
| Move and echo, µs | 57 | 49 | 112 | **0.51** |
| Upload, ms per MB | 1.96 | 1.64 | 2.50 | **0.78** |
| Full handshake, µs; the goal is 1 | 174 | 158 | 232 | 0.75 |

An echo is cheap mostly because packets are left to gather, and its delay is the price. Receiving and decrypting an upload alone costs half of the best peer's figure.

`homing sim scenarios/pelican-slice.toml` ran three times§ with 250,000 phones on a quiet machine, without LTO. So did c18dcb62, in a separate series. No run broke a promise.

| | c18dcb62 | Today |
|---|---|---|
| Cores of balancers and backends | 8.0, 7.9, 7.8 | 8.6, 8.4, 8.4 |
| A close at p99, ms, where the goal is 350 | 635, 623, 628 | 260, 236, 186 |
| A ping that met a fault at p99, ms | 942, 921, 891 | 726, 701, 647 |
| A photo at p99, ms | 1,673, 1,589, 1,590 | 1,432, 1,449, 1,361 |
| Backend bytes a session | 4,662 to 4,676 | 4,887 to 4,905 |

At 8bf6941b the excess was 148 to 149 ms at p99.9, as at c18dcb62, and 90 to 124 handshakes failed, where about 23,000 or more had.

Release 0.2.0 played that file three times in turn with release 0.1, and three more with the first working commit, all built with thin LTO.
It takes 26% fewer cores than release 0.1, where the goal is 25%, and 41% fewer than that commit. Handovers are 4 ms slower, since packets are left to gather. [The journal](fewer-cores.md) has the profile and the floor.

| | Release 0.1 | Release 0.2.0 | Baseline (20a9088) | Release 0.2.0 |
|---|---|---|---|---|
| Cores of balancers and backends | 9.51, 9.59, 9.39 | 6.78, 7.04, 7.00 | 11.64, 11.72, 11.77 | 7.46, 6.84, 6.88 |
| Excess p99.9, ms | 143–144 | 147–148 | 143–182 | 147–148 |
| Median photo, ms | 718–721 | 667–669 | 698–704 | 669–670 |
| Backend bytes a session | 4,591–4,628 | 4,472–4,502 | 3,774–3,801 | 4,467–4,505 |

Receiving a datagram of 1,400 bytes over veth costs 1,654 ns with `recvmmsg`, 1,667 with io_uring and 707 with AF_XDP ([the method](fewer-cores.md)).
That is 4% of a backend's time and 14% of a balancer's†, so Homing keeps `recvmmsg`.

## Gateways

These are medians of three runs‡, at 4f5419b, of `bench/run gateway --routes tcp,http3 --sessions 5000 --seconds 2`, which differ by up to 45%. Each gateway has one thread, on loopback.
Caddy's column is from one run† of `--routes caddy` on another, busy machine, so it is only a rough comparison.

| | TCP forwarding | HTTP/3 | Caddy 2.11, HTTP/3 |
|---|--:|--:|--:|
| Small requests a second | 20,625 | 9,020 | 3,152 |
| Download, MB/s | 352 | 343 | 146 |
| Upload, MB/s | 311 | 303 | 121 |
| Peak memory, MB | 99 | 127 | 535 |

Beside release 0.2.0, **HTTP/3 serves a third fewer small requests,** and uploads are 12 to 19% slower.
