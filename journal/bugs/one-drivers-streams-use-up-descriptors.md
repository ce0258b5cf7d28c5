# One driver's idle streams take all of a backend's descriptors, so other drivers' photos and streams fail, and `/live` hangs

**Found by** the independent test of stress and hostile input.

**Kind:** security. **It takes** a hostile peer.

**Promise.** docs/threat-model.md: someone who opens sessions can fill a worker only "with many tokens or addresses", and it "then closes its largest holders". docs/metrics.md: "`/live` succeeds while its threads work."

**Steps.** A backend has the default budget, one `tcp://` service, and a limit of 16,384 open files. One driver opens 265 sessions with 64 idle streams each. Bob, who was already connected, then opens a stream and sends a photo.

**Expected:** the first driver is refused, and Bob is served. **Got:** all 16,384 files are open. Bob's stream is reset with 1, and his photo refused with 0x14. `/live` gives no answer in 10 s, and the chart's liveness probe uses it.

**How often.** 4 of 4. The control, with one stream a session, 0 of 3.

**Cause.** A stream is refused only for memory (crates/homing-gateway/src/tcp.rs:90), and costs 4 KiB of it. A driver's quarter of 512 MiB so allows about 30,000 connections. The limit of 64 is for each session. Unlike a bridge, a backend never compares anything with its limit on open files, and the manual names no limit for it.

**Elsewhere.** Under a higher limit, 30,000 is still more than the 28,232 ports that Linux gives for one service. `[forward]` and `[http3]` have no cap in that code either. These were not run.

**Fix.** Every socket to a service has a place, of any gateway, whether it is connecting, in use or kept (`homing-gateway/src/places.rs`). The node keeps a reserve, and a client's share is of what is free, so the largest are refused first.
Fixed caps keep one client from taking every port. A stream that has arrived whole is not refused, since its sender may have left. It waits for a place.

**Cost.** A backend holds an eighth fewer connections under one limit on open files, and a driver 1,024 at most. Each connection takes a lock twice, and one more system call.

**Tests.** The cases `one-drivers-streams-use-up-descriptors`, `hostile-streams-to-services` and `hostile-gateway-clients`, and `greedy_clients_leave_the_reserve_and_room_for_a_newcomer`.
