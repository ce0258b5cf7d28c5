# One driver's wrongly signed JWTs freeze a worker for over 20 s, until the fleet declares it dead

**Found by** the independent test of stress and hostile input.

**Kind:** crash or hang. **It takes** a hostile peer.

**Promise.** docs/threat-model.md: someone who opens sessions cannot "change another session", and can only "make others' photos wait". P11: "moves and small messages wait last."

**Steps.** `[courier.jwt]` has two ES256 keys. One driver opens 16 sessions. Each sends 2 MB of token messages (kind 10), with no `kid` and a wrong signature, and sends their first byte last. Another driver asks for an echo.

**Expected:** the echo at once. **Got:** none in 20 s. The balancer logs "a quorum has not reached it for 12 s, so its phones are reset". So 32 MB, sent beforehand at any rate, costs every phone of the worker its session. By the same page, a driver can aim its sessions at any backend.

**How often.** 4 of 4. The control, with the same bytes under an unknown kind, 0 of 3.

**Cause.** `read_control` pauses only after 256 reports (crates/homing-courier/src/protocol/backend.rs:551). A token makes no report, and a bad one has no penalty (backend.rs:616). Each is verified on the packet thread, against every key when it has no `kid` (jwt.rs:102). That takes about a second for each megabyte, with no packet or heartbeat meanwhile.

**Elsewhere.** Valid tokens are verified each time too. Strangers' hellos are tried against every key. Neither was run.

**Fix.** Each verification puts its session in debt: by 1 s if the token extends the session, and by 5 s if not. Past 30 s of debt only the newest token is kept, and it waits its turn (`protocol/renewals.rs`).
It is verified early if the session would otherwise end, at its expiry or when its key is withdrawn. A session's task also gives way to its worker's others after 64 KiB of messages or 256 reports. It had paused there, but never yielded.

**Not chosen.** One allowance for each driver would let a stolen token's sessions starve the true phone's renewal. A session's first seven tries cost about as much as its handshake did, and handshakes are rationed already.

**Cost.** After seven useless tokens in a row, a good one can wait 5 s.

**Tests.** The case `bad-renewals-freeze-a-worker`, and `a_flood_has_a_few_tokens_verified_and_then_its_newest`.
