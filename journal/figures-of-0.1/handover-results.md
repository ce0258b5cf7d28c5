# Handover results

A handover's *excess* is the time from a move until 32 bytes written at that moment come back echoed, less the
new path's base round trip. The bound is 200 ms at p99.9. A hard move or a rebinding must wait for a challenge, so
its excess is at least one more round trip; a soft move or a standby path avoids that.

## Method

```sh
cargo build --release
bench/handover/run.py target/release/homing                    # every scenario, about 10 minutes
bench/handover/run.py target/release/homing handover/outage    # one
```

Every node is a process, and phones run the real client over loopback UDP, behind simulated networks. Unless a row says
otherwise, these are Wi-Fi (15 to 35 ms, 0.2% loss) and cellular (40 to 90 ms, up to 15 ms of jitter each way, 0.5% loss).
The files are in `scenarios/handover/`, and [the simulator](../../docs/simulator.md) defines each figure.

Unless it says otherwise, each row is one run, at commit 157798c, on a 32-vCPU AMD EPYC virtual machine on a shared host, so the tails include some of its noise. In every run
the simulator offered all of its load, and ran at most 8 ms late at p99, or 22 in `one-session-replay.toml`. No run broke a promise or a session. That run and `race-control.toml`
were over 20 ms late at p99.9, so they do not prove P2 or P8.

## Moves

| Situation | File | Moves | Excess p50 / p99 / p99.9 / max, ms | Target |
|---|---|---|---|---|
| 20,000 phones: a storm under attack, a key rotation, three restarts | `../pelican-small.toml` | 9,475 | 48 / 133 / 141 / 190 | p99.9 within 200 |
| In mid-upload | `mid-upload.toml` | 5,180 | 43 / 139 / 173 / 231 | p99 within 200 |
| A storm onto standby paths of 40 to 700 ms | `standby.toml` | 20,000 | 18 / 31 / 33 / 652 | p99 within 50 of the jitter, which is up to 30 |
| After 1 s without coverage; 60 ms, 2% loss each way | `outage.toml` | 11,000 | 65 / 69 / 127 / 229 | |
| The same, from the move until a fresh route update is read | | | 127 / 211 / 289 / 353 | p99 within 260 |
| From a 600 ms Wi-Fi to a 60 ms path; 2% loss | `slow-old-path.toml` | 10,000 | 66 / 70 / 127 / 156 | p99.9 within 200 |
| Onto a 20 ms path; 5% loss | `quick-lossy-path.toml` | 10,000 | 27 / 88 / 136 / 187 | p99.9 within 200 |
| No loss | `race-control.toml` | 13,280 | 47 / 139 / 156 / 189 | p99.9 within 10 of what the network forces, which is 147 |

No photo restarted in `mid-upload.toml`. Its uploads keep the cellular links busy, and 80 of 8,731 were still under way when the run ended.
A standby path slower than 200 ms gets no [last chance](../../docs/transport.md#a-move), so the rare move that loses a packet and its copy there waits for a timeout.

## A quarter of a million phones

[One machine](one-machine.md#an-eighth-of-pelican) has the real runs of `pelican-slice.toml`. One run of `no-loss.toml` had an excess p99.9 of 143 ms
over 198,193 moves, where the networks forced 139.

These figures are from the virtual clock (`homing sim seeds FILE`), where computing takes no time, at commit 8ee1003 and, for the last row, 9b663a7. They measure the protocol, not the servers' capacity.

| File | Moves | Excess p99.9, ms: all | rebinding | Slowest |
|---|---|---|---|---|
| `../pelican-slice.toml` | 198,218 | 137 | 139 | 235 |
| `no-loss.toml`, where the networks force 137 | 198,254 | 137 | 139 | 233 |
| `../deterministic/lossy-fleet.toml`: 55,000 phones, with 1% loss and 10 ms inside the fleet | 29,626 | 158 | 161 | 452 |

No promise or session broke. Forged addresses were sent about 0.02 bytes for each that came from them.

## Under attack

These networks lose nothing, so P8 is absolute for every handover. The excess is that of all moving phones.

| Attack | File | Moves | Excess p50 / p99 / p99.9 / max, ms | Bytes out for each byte in | Backend bytes a session |
|---|---|---|---|---|---|
| None | `race-control.toml` | 13,280 | 47 / 139 / 156 / 189 | | 3,801 |
| Every packet raced from three forged addresses, handshakes included | `race.toml` | 13,229 | 32 / 90 / 110 / 137 | 0.38 | 10,380 |
| 90,000 replays and 10,000 races a second, from 1,000 addresses each | `few-addresses.toml` | 12,362 | 34 / 127 / 140 / 161 | 0.10 | 9,856 |
| The same, from 1,000,000 addresses each | `many-addresses.toml` | 12,358 | 32 / 125 / 136 / 155 | 0.09 | 10,170 |
| 500,000 replays a second of one session, on the only backend | `one-session-replay.toml` | 15,684 | 44 / 134 / 143 / 150 | 0.001 | 6,112 |
| 100,000 fake handshakes a second | `handshake-flood.toml` | 15,687 | 44 / 134 / 144 / 150 | 0.07 | 6,477 |

- No forged address was sent stream data, or more than three times its own bytes.
- Racing makes handovers faster, because the attacker's copies reach the fleet with no delay.
- A session whose packets are copied holds a few candidate addresses, which more than doubles its memory. The number of forged addresses does not matter.
- All 5,000 phones that first dialled during the handshake flood connected.

## Where the bound does not hold

| Case | What happens |
|---|---|
| A hard move or a rebinding onto a path slower than 200 ms | The challenge alone exceeds the bound. Use a standby path |
| A rebinding during an upload at 500 kbit/s, 60 to 120 ms | The echo waits behind the photo: p99 197 to 202 ms and p99.9 268 to 272 ms (`slow-uplink.toml`, three seeds on the virtual clock) |
| The phone's packets go to a balancer that has just died | The handover waits for the router's failover, 1 s in these scenarios: p99 1.5 s in `pelican-small.toml` at 9b663a7, and reported apart |
| A quiet phone's NAT rebinds | It is unreachable until it next sends. With a ping every 10 s, updates took 3.2 s at p99 |
