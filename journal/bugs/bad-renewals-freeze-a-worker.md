# One driver's wrongly signed JWTs freeze a worker for over 20 s, until the fleet declares it dead

**Found by** the independent test of stress and hostile input.

**Kind:** crash or hang. **It takes** a hostile peer.

**Promise.** docs/threat-model.md: someone who opens sessions cannot "change another session", and can only "make others' photos wait". P11: "moves and small messages wait last."

**Steps.** `[courier.jwt]` has two ES256 keys. One driver opens 16 sessions. Each sends 2 MB of token messages (kind 10), with no `kid` and a wrong signature, and sends their first byte last. Another driver asks for an echo.

**Expected:** the echo at once. **Got:** none in 20 s. The balancer logs "a quorum has not reached it for 12 s, so its phones are reset". So 32 MB, sent beforehand at any rate, costs every phone of the worker its session. By the same page, a driver can aim its sessions at any backend.

**How often.** 4 of 4. The control, with the same bytes under an unknown kind, 0 of 3.

**Cause.** `read_control` pauses only after 256 reports (crates/homing-courier/src/protocol/backend.rs:551). A token makes no report, and a bad one has no penalty (backend.rs:616). Each is verified on the packet thread, against every key when it has no `kid` (jwt.rs:102). That takes about a second for each megabyte, with no packet or heartbeat meanwhile.

**Elsewhere.** Valid tokens are verified each time too. Strangers' hellos are tried against every key. Neither was run.

**Fix.** Verify at most one token a second for each driver, and keep only the newest that waits. Make `read_control` yield after so many bytes, whatever they hold.

**Open.** The case `bad-renewals-freeze-a-worker` shows it, as an expected failure.
