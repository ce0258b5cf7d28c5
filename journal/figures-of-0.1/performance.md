# Performance

This page has the backend's figures. The balancer's are in [performance-balancer.md](performance-balancer.md), the gateways' in
[gateways.md](../../docs/gateways.md), and a whole fleet's in [scale.md](scale.md) and, against the baseline, [one-machine.md](one-machine.md).

```sh
bench/run                          # backend, gateways and, as root, balancer
bench/run backend --seconds 1.5    # this page, but for the 60 ms column, in about 20 minutes
```

Figures are the median (range) of three runs of commit 590f6e6, on an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine with Linux 6.18. Absolute
times drift by 30% and more on such machines, so compare only within a row.

## One worker beside other QUIC servers

CPU time of the server's process, kernel included, with 20,000 sessions.

| | Alone | In a fleet | quinn | s2n-quic | quiche |
|---|---|---|---|---|---|
| Bytes per idle session | 4,274 | 4,275 | 28,073 | 18,747 | 27,852 |
| Echo at 10,000/s, µs | 20.2 (18.9-20.6) | 15.1 (14.5-16.4) | 60.0 (58.0-61.9) | 58.2 (53.5-58.3) | 53.0 (53.0-56.9) |
| ... its median and p99 delay, ms | 0.74, 1.33 | 1.33, 2.34 | 0.16, 1.09 | 0.16, 1.10 | 0.16, 0.42 |
| Echo, saturated, µs | 11.5 (11.1-13.2) | 8.0 (7.6-8.5) | 31.7 (29.5-33.4) | 22.4 (21.9-28.2) | 19.8 (19.5-21.8) |
| Rebinding and echo, µs | 44 (42-49) | 43 (39-43) | 119 (113-127) | 122 (117-125) | 105 (105-110) |
| Move and echo, µs | 54 (53-54) | 50 (46-52) | 134 (130-138) | 125 (125-130) | 108 (105-118) |
| Full handshake, µs | 153 (149-172) | 157 (143-187) | 232 (221-302) | 206 (179-217) | 221 (203-235) |
| Resumed handshake, µs | 157 (132-178) | 157 (146-168) | 272 (199-301) | | 190 (179-212) |
| Upload, ms per MB | 2.1 (2.0-2.1) | 1.5 (1.4-1.8) | 3.6 (3.2-4.2) | 4.7 (4.3-4.7) | 2.4 (2.3-2.7) |
| ... sent with GSO | 1.2 (1.2-1.3) | 1.3 (1.2-1.4) | 1.9 (1.7-2.1) | 3.2 (3.2-3.3) | 1.3 (1.3-1.7) |
| One session's upload, MB/s | 908 (870-1,068) | 875 (771-894) | 612 (396-676) | | |

*Alone* is `Server::bind`, reached directly as the peers are, and is the like-for-like column. *In a fleet* is `Server::join` behind a balancer, whose
CPU is not counted. It is cheaper for small packets, because GSO and GRO join those of different sessions.

## Against the goals

Homing over the best peer of the same run. A median in bold misses its goal. *In turns* alternates a lone server with quiche eight times, which is
steadier than timing one after the other. The 60 ms column is from `--round-trip-ms 60`, against quiche.

| | Goal | Alone | Alone, in turns | In a fleet | Alone, on a 60 ms path |
|---|---|---|---|---|---|
| Memory | 0.33 | 0.23 | | 0.23 | |
| Echo at 10,000/s | 0.5 | 0.38 (0.36-0.39) | | 0.28 (0.27-0.31) | 0.33 (0.31-0.36) |
| Echo, saturated | 0.5 | **0.58 (0.51-0.68)** | 0.50 (0.45-0.54) | 0.39 (0.39-0.40) | |
| Rebinding and echo | 0.5 | 0.42 (0.40-0.44) | | 0.39 (0.37-0.41) | 0.49 (0.44-0.49) |
| Move and echo | 0.5 | 0.50 (0.45-0.51) | | 0.44 (0.43-0.48) | **0.56 (0.53-0.57)** |
| Upload | 0.5 | **0.85 (0.73-0.91)** | **0.75 (0.71-0.80)** | **0.63 (0.62-0.66)** | **0.52 (0.49-0.56)** |
| ... sent with GSO | 0.5 | **0.89 (0.69-0.98)** | **0.68 (0.63-0.68)** | **0.92 (0.86-1.02)** | **0.51 (0.49-0.56)** |
| Full handshake | 1 | 0.83 (0.71-0.85) | | 0.80 (0.77-0.86) | 0.81 (0.68-0.83) |
| Resumed handshake | 1 | 0.83 (0.74-0.89) | | 0.83 (0.73-0.94) | |

The ratios move with the host: quiche's saturated echo has cost from 20 to 31 µs on guests of one kind, and Homing's from 10.1 to 12.3 ([every series](../backend-cost.md#the-ratios-at-four-commits)). Two more things narrow the gaps.
With mimalloc for every server, quiche's saturated echo costs a fifth less, and Homing's about the same. And with AVX-512, quiche has a faster cipher than Homing.

## Where the time goes

**Echo.** With 50,000 sessions, at d7adac5, the kernel has 54% of a lone server's time: two datagrams received and one sent. On loopback the sender also
pays for delivery. Waiting for a cold session's memory takes about 9%, copying 4%, and expanding keys 4%. The kernel's part alone is 0.3 of quiche's
whole cost. A fleet's worker pays less for it, and meets the goal.

**Waking.** At 10,000 echoes a second, the gain over the peers comes mostly from waking once a millisecond, which the delay row shows the price of. A
worker does so only while it hears from about 1,000 sessions a second or more. With `gather(Duration::ZERO)` an echo costs 40.7 (38.6-41.9) µs,
and its median delay is 0.15 ms.

**Moves.** On loopback a move takes 4 datagrams from Homing, and 3 from quinn and quiche. On a 60 ms path it takes 6, because the challenge and the echo
are each sent twice so that one loss costs no timeout. Those two copies are what misses the goal there.

**Uploads.** A worker sorts what it reads by session. It authenticates each packet, and does the rest once for all that continue one stream.
`--only floor` times a loop that only receives, decrypts, checksums and acknowledges each flight, with no session and no copy. No server on a UDP socket can cost
much less. The shares of Homing's time are from f9ffcc3.

| ms per MB | The floor | Half of quiche | Homing | Kernel | Ciphers | Copies and checksum | Transport and tasks |
|---|---|---|---|---|---|---|---|
| One datagram at a time | 1.10 (1.10-1.16) | 1.20 (1.17-1.35) | 2.06 (1.97-2.12) | 56% | 16% | 10% | 19% |
| With GSO | 0.48 (0.46-0.52) | 0.66 (0.66-0.83) | 1.19 (1.15-1.29) | 30% | 27% | 15% | 27% |

The goal leaves 0.1 to 0.2 ms a megabyte above the floor for all that a transport does. Homing takes 0.7 to 1.0, and quiche 0.85 to 1.3.

## Scaling

| One worker, alone (`--only growth`) | 5,000 sessions | 50,000 sessions | Growth; the goal is 20% |
|---|---|---|---|
| Echo, saturated, µs | 9.4 (9.1-9.8) | 10.3 (10.0-11.1) | 6% (5-23) |
| Datagrams received for each | 1.48 | 1.92 | |

With 5,000 sessions half the acknowledgements ride on the next message, and with 50,000 few do. A session lies in one piece, in a table that asks for huge
pages. That needs transparent huge pages set to `madvise` or `always`. The table keeps its largest size, about 2 kB a session.

| Flat out (`--only scaling`) | Echoes a second | Over one worker; the goal is 7 |
|---|---|---|
| 1 worker | 237,000 (190,000-255,000) | |
| 8 workers | 1,560,000 (1,448,000-1,571,000) | **6.6 (6.1-7.6)** |
| 8 separate processes | 1,541,000 (1,483,000-1,611,000) | 6.8 (6.1-7.8) |

Separate processes share nothing but the machine, so they show its limit, and the workers reach it.
The 20,000 sessions are divided among the workers. Their clients are Homing's, on two threads for each worker, and tunnel to it without a balancer.

## Method

- Each server is its own process, with one thread serving, glibc's allocator, fat LTO and one codegen unit. quinn 0.11 and s2n-quic 1.91 run on single-threaded tokio, with
  the same handler as Homing: a task for each session and one for each stream. quiche 0.30 runs without a runtime, on Homing's batched sockets.
  Homing and quinn protect packets with `ring`, and sign and exchange keys with aws-lc.
- The clients are quinn-proto for every server, each at its own address in 127/8, on loopback with no loss and, but for one column, no delay. They poll, so that no server pays to
  wake them. They offer AES-128-GCM and X25519, and the certificate is P-256. Homing's own client offers X25519MLKEM768, which costs more.
- An echo is 200 bytes each way on an open stream. Arrivals are Poisson, and a tenth of the sessions have over a third of them. Moves come at 5,000 a
  second. Uploads are 100 to 400 kB, 16 at once, in datagrams of 1,350 bytes. Every echoed byte and every upload's length and CRC-32 is checked.
- CPU is the process's `schedstat` time, with 0.4 s of trailing acknowledgements and timers. Memory is the growth in anonymous resident memory, with one
  open stream and both tasks for each session.
- One session's upload uses each stack's own client, on one thread. s2n-quic resumed no session in this setup, so that cell is empty.
- Speed drifts by a quarter within seconds, so `--only growth` and `--only turns` keep two servers up and time them in eight turns each.
- `--profile PREFIX` runs `perf record` on the server in each phase. The journal has every attempt, on [packets](../backend-cost.md) and on
  [cold sessions](../cold-sessions.md).
