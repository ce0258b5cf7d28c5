# The fleet under faults

`scenarios/fleet/run` puts real processes through every fault below, and checks the figures. `scenarios/fleet/run NAME` runs one. It needs `jq`, `nft` and
`libfaketime`. These figures are from one run of it at commit 157798c, on an idle 32-core AMD EPYC machine. Every check passed.

Each fault scenario has the traffic, moves and loss of `scenarios/pelican.toml`, with 5,000 phones to a backend. None broke a promise or a session.
Handover excess at p99.9 was 141 to 145 ms, and 162 in `few-sessions`, leaving out the handovers that met a failed node.

| Name | Fault | Result |
|---|---|---|
| `balancer-restarts` | One or both balancers killed; disk kept, old or empty | No session ended, and none went unanswered (P4) |
| `stale-balancer` | No heartbeats through three rotations and two new backends | The same |
| `balancer-silence` | Paused 30 s; cut off 30 s; cut off from one backend 60 s | No session ended |
| `mute-witness` | One balancer cannot reach a backend, and the other exchanges no heartbeats | No session ended |
| `backend-killed` | Killed during a replay attack; one returns, one never | Close: p99 329 ms, and 9.0 s for a phone that lost a packet or its path. New session: p99 835 ms more, max 1,190 ms |
| `most-killed` | One of two balancers frozen, and three of four backends killed | Close: p99 331 ms, and 7.0 s for such a phone. New session: p99 891 ms more |
| `third-vanishes` | A balancer and two of six backends vanish | Close: max 10.5 s. New session: max 5.1 s more, since [they spread out](../../docs/library.md#what-it-does-by-itself) |
| `backend-silence` | Paused 8 s; cut off 8 s | No session ended |
| `rolling-restart` | Every node stopped in turn, and killed after 5 s. `backend.drain` is 4.9 s. | 228 of 30,308 sessions left a gap, and 1 of 4,124 photos restarted: see below |
| `rolling-restart-long-grace` | The same with 28 s | No gap in 28,995 sessions, and none of 10,960 photos restarted |
| `rotations` | 20 rotations, asked for 2 s apart | No session ended. All took effect within 47 s of the first request. |
| `few-sessions`, `many-sessions` | The same traffic from 1,000 phones, and from 250,000 | The balancers' memory grew in neither |
| `quiet-sessions` | 250,000 phones that only ping | Two balancers grew by 0.3 MB in all |

Every gap in `rolling-restart` was on a phone that had lost its address before the stop, or within a round trip + 200 ms of it. Of the 228, 198 sent nothing in the 5 s, and 30 first sent too late
for a handshake. A gap lasted 259 ms at the median, and 607 ms at most. The restarted photo began too late to finish.

On the virtual clock, 15 of seeds 1 to 16 pass the check. Each has 215 to 249 gaps, and they restart 37 of 67,000 photos in all. One of those could have
finished, had three random losses not slowed it.

`trials` runs `crates/homing-cli/tests/binary/trials/` at full size, and `cargo test` runs it smaller. At full size the same load runs beside them. It kept every promise,
with an excess of 143 to 148 ms at p99.9.

| Name | Fault | Result |
|---|---|---|
| `trials` | One or both balancers restart with each kind of disk | Serving after 682 ms at most |
| | A backend restarts 1,000 times from one old disk, with every clock frozen at one reading | None of 24,000 IDs and 23,000 tokens repeats |
| | 23 live IDs go to six workers and a balancer, before and after the other backends restart: as they are, with each bit flipped, and recast for other workers and incarnations | None of 2,289 replies to 51,282 packets holds a live token |
| | Random IDs with a valid first byte, at a balancer with 14 keys and a /16 | It read 1,000,013,824 in 125 s, and routed none |
| | 5,930 tunnel packets and 1,000 goodbyes with a wrong MAC; 285 replayed heartbeats | No effect |
| | 20 rotations, and then a new secret | The session lives, and its IDs from before each no longer route |
| | A backend is paused for 7 s twice, 30 ms apart | It is not declared dead |
| `stock-clients` | The owner is killed: for good, to restart, and in a replay flood | quinn and aioquic see the reset |

On a virtual clock, with 2,000 backends and 64 balancers, a balancer hears 4,200 datagrams (545 kB) a second. An empty one serves after 0.5 s, and a third of the fleet
is known dead after 10.1 s (`cargo test --release -p homing-fleet two_thousand -- --ignored --nocapture`).
