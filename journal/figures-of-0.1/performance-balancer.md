# Balancer performance

On one core the socket balancer forwards two to three times as many packets as nginx's UDP proxy, and the
[XDP balancer](../../docs/xdp.md) about four times as many as nftables.

The figures come from a 32-vCPU KVM guest (AMD EPYC, Zen 3, Linux 6.18) that ran nothing else, on a shared host, with no real
network card. Each is a median and range. Unless it says otherwise, it is of four runs of commit 43edb00, whose kernel program and
packet loops are those of 157798c. Runs differ by as much as half, and a few by more. Compare rows, and run the command on your own hardware before sizing a fleet.

## One core

Thousands of packets a second from phones to workers, on two [rigs](#method). *Fed* has other cores offer the load. *Looped* has
the balancer's own core make and check it too. The mirror sends each frame straight back, and shows what the rig itself costs.
Ratios are taken within each run.

| | Fed, 100 bytes | Fed, 1,200 bytes | Looped, 100 bytes | Looped, 1,200 bytes |
|---|---|---|---|---|
| nginx 1.22 | 98 (88-114) | 98 (78-107) | 98 (91-102) | 100 (97-108) |
| Homing, sockets | 265 (245-338) | 195 (153-213) | 256 (244-266) | 198 (184-219) |
| **Sockets over nginx** | **2.9** (2.3-3.1) | **2.1** (1.5-2.5) | **2.6** (2.5-2.9) | **1.95** (1.8-2.2) |
| nftables DNAT | 464 (377-542) | 506 (473-589) | 546 (432-586) | 568 (538-578) |
| Homing, XDP | 1,882 (1,542-2,326) | 1,778 (1,513-2,220) | 3,164 (3,067-3,225) | 3,250 (3,073-3,375) |
| **XDP over nftables** | **4.5** (3.0-4.8) | **3.7** (2.6-4.4) | **5.8** (5.3-7.4) | **5.9** (5.3-6.0) |
| Mirror | 4,399 (3,253-4,478) | 3,202 (2,730-3,309) | 6,668 (6,560-6,739) | 6,724 (6,669-6,858) |

The fed figures, but for the mirror's, include three more runs of 157798c.
Neither peer reads connection IDs, so neither keeps a session through a move.

Replies, from workers to phones, on the fed rig. XDP's are of 15 runs of 157798c.

| | 100 bytes | 1,200 bytes |
|---|---|---|
| Sockets | 151 (147-153) | 150 (139-153) |
| XDP | 1,792 (1,254-2,145) | 1,424 (1,051-1,656) |

### Where the time goes

- **XDP misses its goal of 4.4 times nftables when fed at 1,200 bytes.** Fed at 100 it is on the line, with four runs of seven above. Looped, it meets the goal.
  Fed at 1,200 bytes the goal allows 449 ns a packet, the mirror alone takes 312, and XDP 562. In three profiles of 157798c the program has 37 to 41% of the
  core. The veth has a little more: 26 to 31% in the loop that takes frames which another core has just written, and 12 to 18% elsewhere.
  The tunnel's MAC is two fifths of the program, but it runs while the cache of IDs is fetched from memory, so leaving it out would save only 10 to 65 ns.
- **Sockets are on the line of twice nginx at 1,200 bytes.** Three fed runs of seven fell short of it, and so did the looped median.
  They spend nine tenths of their time in the kernel. Looped at 100 bytes on Linux 7.3, 25% is the receive path, 20% `recvmmsg`,
  29% `sendmmsg`, 10% Homing's code, and the rest the rig's.

## Overload

What one core delivers, in percent of its own peak, while two or three times that peak is offered for 4 s.

| | Twice, 100 bytes | Three times, 100 bytes | Twice, 1,200 bytes | Three times, 1,200 bytes |
|---|---|---|---|---|
| nginx | 78 (66-83) | 78 (65-96) | 78 (72-84) | 82 (75-89) |
| Homing, sockets | 61 (57-84) | 34 (32-45) | 94 (59-101) | 71 (40-91) |
| nftables | 104 (94-113) | 110 (94-115) | 100 (97-105) | 108 (98-113) |
| Homing, XDP | 94 (82-106) | 82 (72-86) | 108 (74-120) | 85 (73-99) |

- **The socket path falls to a third of its peak** under small packets, which is still a little more than nginx delivers. The likely cause is that the kernel
  receives every packet on the same core before it drops any.
- **XDP** [limits what it passes to the sockets](../../docs/xdp.md#which-packets-take-which-path). The rig has one balancer, so nothing is relayed, and its workers send no replies.

## More cores

The rate on eight cores over that on one, looped, with default settings. Eight separate balancers of one thread each show what the machine allows.

| | Bytes | One balancer of 8 threads | 8 separate balancers |
|---|---|---|---|
| XDP | 100 | **7.1** (6.3-7.8) | 7.2 (6.9-7.6) |
| | 1,200 | **7.1** (7.0-7.4) | 7.2 (7.1-7.5) |
| Sockets | 100 | **6.2** (6.2-6.7) | 6.6 (6.5-7.1) |
| | 1,200 | **6.9** (6.5-7.0) | 7.2 (6.6-7.5) |

Sockets miss the goal of 7, and at 100 bytes so do separate balancers. In a profile on Linux 7.3, the kernel's choice of a socket takes half a point more than it does in those,
and no other function a quarter. The balancers that are waiting for their turn take 3.9% of the cores from the threads, and 0.5% from the separate ones.
The threads get this far by being pinned. Otherwise most packets are received on one core and read on another, which costs about a fifth of the rate.

A pinned thread stays on one core and takes the packets that the kernel receives there. Thread n has the nth core that the process may use
when it starts, so choose the cores with `taskset` or systemd's `CPUAffinity=`. A balancer pins its threads, and logs it, when all of these hold:

- It has one thread for each of those cores, as it does by default, and `balancer.shared` is off.
- A thread forwards 20,000 packets a second, and the cores receive as many on average.
- No core receives over 1.25 times that average. Behind a card or tunnel with too few queues, a hash goes on spreading the packets over all threads.

It unpins them after five seconds of a lighter load. It also does, for at least a minute, if one thread has over 1.5 times its share for half a second.
`balancer.pin = true` or `false` overrides all this.

## Loss and delay

Fed, behind a receive ring of 8,192 frames that the balancer's core pays for. Delays are in µs. The 99th percentiles include the rig's own.
These are three runs of 157798c.

| | Bytes | Under 0.01% loss, thousands a second | Added median at half that | 99th percentile there | Added median at 25,000 a second | 99th percentile there |
|---|---|---|---|---|---|---|
| nginx | 100 | 63 (57-80) | 24 (18-24) | 173 (150-341) | 18 (16-29) | 148 (146-186) |
| | 1,200 | 64 (64-65) | 21 (17-41) | 161 (139-243) | 16 (14-26) | 141 (121-169) |
| Homing, sockets | 100 | 219 (174-238) | 192 (187-318) | 2,440 (1,520-2,920) | 332 (321-378) | 782 (684-879) |
| | 1,200 | 137 (136-177) | 225 (176-232) | 654 (612-702) | 353 (352-367) | 810 (757-851) |
| nftables | 100 | 390 (390-392) | 9 (8-10) | 121 (116-184) | 1 (1-13) | 103 (93-598) |
| | 1,200 | 385 (352-418) | 9 (7-12) | 163 (146-171) | 3 (-1 to 4) | 107 (105-110) |
| Homing, XDP | 100 | 1,213 (913-1,254) | 2 (2-6) | 211 (173-269) | 0 (-2 to 1) | 106 (95-143) |
| | 1,200 | 1,055 (950-1,208) | 2 (1-4) | 258 (232-290) | 3 (0-5) | 113 (107-117) |

- **The socket path trades delay for CPU.** A thread that hears many phones waits for about a dozen of them to send, for half a millisecond at most.
  That saves about a third of its CPU under real sessions. It also reaches its rate by sending in runs, so its queue grows with the
  load. With few phones it does not wait.
- **XDP's lossless rate is a lower bound.** The ring fills in a pause of 7 ms at that rate, and its own cost is a fifth of XDP's.

## Direct return

For each echo, with 500 real sessions on loopback: CPU time and the median round trip, in µs, over five rounds of commit 194e7c3.

| Echo | Way back | Balancer | Backend | Round trip |
|---|---|---|---|---|
| 200 bytes, 10,000 a second | Relay | 19 (17-20) | 15 (12-17) | 1,263 (1,210-1,296) |
| | [Direct](../../docs/deployment.md#direct-return) | 13 (12-14) | 21 (17-23) | 1,122 (1,070-1,139) |
| 50 kB, 500 a second | Relay | 319 (263-347) | 357 (271-380) | 1,459 (1,234-1,560) |
| | Direct | 196 (185-212) | 347 (313-378) | 1,103 (983-1,212) |

Direct return spares the balancers a third of their work. For small messages the backends pay all of that back. For large ones the
fleet saves a fifth.

## Method

```sh
sudo apt-get install clang libbpf-dev ethtool iproute2 nftables nginx-light libnginx-mod-stream
bench/balancer/run       # as root; about half an hour. --help lists ways to run less.
cargo run --release --manifest-path bench/balancer/Cargo.toml --bin direct_return
```

- **Network.** Two network namespaces are joined by a veth pair that stands for a network card. The balancer's core pays for
  the whole receive path, the balancer and the send path. For peak rates, interrupts are held back 200 µs for nginx and sockets.
- **Load.** 20,000 sessions send from 100,000 addresses, each under its own ID, to 400 workers. The busiest 1% send 10% of the packets.
  nginx needs a descriptor for each address, and gets fewer addresses where that is limited. The workers' real heartbeats run throughout.
- **Checks.** The sink checks the length of every packet that it counts and, for Homing, that it reached the address that it was
  meant for. One wrong packet fails the run.
- **Fed.** Up to 20 generators and the sink have cores of their own. The offered rate rises until delivery has failed to rise three
  times. The figure is the median of five fresh trials at the best rate, at whatever loss.
- **Looped.** Each core has its own queue at both ends. A frame that comes out is checked, made into another client's packet and sent
  in again, all on that core. One thread, eight threads and eight balancers take 16 short turns each.
- **Loss.** The rate falls from above the peak until a second loses under 0.01%. A packet still queued 10 ms after the end counts as lost.
- **Delay.** The added delay is the balancer's less the mirror's, at the same rate.
