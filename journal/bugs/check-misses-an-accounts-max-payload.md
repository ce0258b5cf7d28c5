# `homing check` passes a NATS account whose `max_payload` is too small, and backends then refuse large pings

**Found by** the independent test of dispatch.

**Kind:** wrong answer. **It takes** plain use.

**Promise.** CHANGELOG.md, under "Run the new `homing check` on every node": "NATS's `max_payload` must be 1 MiB or more". The check refuses a server with a smaller one.

**Steps.** Give the backends' account `limits: {max_payload: 32768}`. Send a ping of 60,000 bytes, and run `homing check`.

**Expected:** "would refuse large pings". **Got:** the ping is refused for good, and the check exits with 0 and says nothing of it.

**How often.** 5 of 5 on NATS 2.15. The control, with that limit on the whole server, 0 of 3.

**Cause.** A server's first `INFO` has its own limit. It sends the account's in another `INFO`, after its first `PONG`. `log_in` stops at that `PONG` (crates/homing-dispatch/src/nats/login.rs:145), so `try_server` (line 75) reads the wrong one. A running backend does read the second.

**Elsewhere.** A limit in a user's or an account's JWT comes the same way. That was not run.

**Fix.** A login sends two `PING`s, and waits for both answers. One function judges the result, for the check and for a backend, which logs it.

**Cost.** None.

**Test.** `faults/run check-misses-an-accounts-max-payload`.
