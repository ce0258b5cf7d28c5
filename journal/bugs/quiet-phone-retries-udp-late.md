# A quiet phone on TCP tries UDP every 20 s, where the manual says 16

**Found by** the independent test of the transport.

**Kind:** broken promise. **It takes** plain use.

**Promise.** "From TCP, a phone tries UDP at least every 16 s" (docs/bridges.md).

**Steps.** UDP is blocked, and a session runs through a bridge. It is quiet for 65 s, and a capture notes its UDP packets.

**Expected.** Gaps of 16 s at most.

**Got.** Gaps of 20 s from the start, so the early tries after 1, 2, 4 and 8 s are missed too. The harm is small.

**How often.** 3 of 3. The control, with an echo twice a second, 0 of 3.

**Cause.** `take_retry` (crates/homing-quic/src/ways/firewalls.rs:103) runs only when something else wakes the dialer. `Ways::deadline` (ways/mod.rs:205) leaves out `retries.due`, so a quiet session gets there only at its keep-alive.

**Elsewhere.** The trials of barred UDP have no deadline either.

**Fix.** Add the retry to the deadline. If sparing the radio is the intent, correct the manual.

**Open.** The case `quiet-phone-retries-udp-late` shows it, as an expected failure.
