# A backend that missed a replacement of the token key admits withdrawn tokens, and logs good ones out

**Found by** the independent test of upgrades and keys.

**Kind:** a security hole, and a wrong answer. **It takes** a backend that is down during the runbook's steps, or returns with an old disk.

The promise, M7 and the fault model: removing a token key ends its tokens' use, and every promise holds, unaided, when a node returns with an old disk.

Steps: one backend of two is down while the token key is replaced. It then starts with the files that it had. The runbook says "stopped ones too" only of the fleet secret.

Expected: it stays out of service, as it does when it has missed a fleet secret. Got: it is `ready`, and takes its share. It admits tokens under the withdrawn key, and calls good ones invalid. Those apps, which have no token source, still send nothing after it has gone. `homing status` and `homing keys status` exit with 0.

Cause: each backend trusts its own `token.key` (`courier_settings` in crates/homing-cli/src/node/courier.rs). No heartbeat, lease or metric names its keys, so nothing can compare them. A phone takes one backend's `InvalidToken` as final, as in one-fast-clock-logs-drivers-out.md.

**Fix.** [Backends remember the keys that they have withdrawn](../withdrawn-token-keys.md), and one that starts asks them. With such a key it answers every hello with "later", and is impaired.

**Cost.** A backend's first sessions wait up to 3 s for the answers. To bring an old key back, a running backend must load it first.

**Still open.** A stale backend serves if it reaches none that remembers the key. The case `lone-backend-admits-a-withdrawn-token` shows that, as an expected failure.

**Tests.** The case of this name, `stale-token-key-is-mended-by-the-fleets-file` and `stale-token-key-is-mended-by-giving-it-back`.
