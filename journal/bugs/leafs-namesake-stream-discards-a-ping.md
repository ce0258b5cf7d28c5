# A stream of the same name in another domain makes the phone discard a ping that the named stream would take

**Found by** the independent test of the connectors.

**Kind:** lost data and a wrong answer. **It takes** an unusual setting.

**Promise.** An event stays at its source until its named stream has it. `PingRefused` means that NATS can never take it. `dispatch.streams.domain` exists to tell namesakes apart.

**Steps and result.** The settings name `E` in the domain `hub`. The backend's leaf has its own `E`, with `max_msg_size` 1,000. While the hub restarts, a ping of 2,000 bytes is refused and never reaches the hub's stream, though later ones do. With the hub up (seen once), `ping_confirmed` said refused for a ping that the hub saved.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** "Too large" is taken before the domain is compared (crates/homing-dispatch/src/events/streams.rs:88). An error reply may carry no domain.

**Fix.** A refusal never names its domain. So it counts only if the named stream's own `max_msg_size`, which [backends now read](../judging-streams.md), agrees.

**Cost.** With a domain set and no right to ask, a ping that is really too large waits, and that driver's later ones with it. The log names the remedy.

**Test.** `faults/run leafs-namesake-stream-discards-a-ping`.
