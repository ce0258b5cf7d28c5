# A quiet phone on TCP tries UDP every 20 s, where the manual says 16

Status: fixed

**Found by** the independent test of the transport.

**Kind:** broken promise. **It takes** plain use.

**Promise.** "From TCP, a phone tries UDP at least every 16 s" (docs/bridges.md).

**Steps.** UDP is blocked, and a session runs through a bridge. It is quiet for 65 s, and a capture notes its UDP packets.

**Expected.** Gaps of 16 s at most.

**Got.** Gaps of 20 s from the start, so the early tries after 1, 2, 4 and 8 s are missed too. The harm is small.

**How often.** 3 of 3. The control, with an echo twice a second, 0 of 3.

**Cause.** `take_retry` (crates/homing-quic/src/ways/firewalls.rs:103) runs only when something else wakes the dialer. `Ways::deadline` (ways/mod.rs:205) leaves out `retries.due`, so a quiet session gets there only at its keep-alive.

**Elsewhere.** The trials of barred UDP have no deadline either.

**Fix.** While a session has a port on TCP, the dialer has a deadline 16 s after the last try of UDP. The earlier tries still go only when something else wakes it. Barred UDP needs none, since its trial waits for a transfer.

**Cost.** A quiet phone on TCP wakes its radio every 16 s, as well as for its keep-alives.

**What failed.** A deadline for the tries after 1, 2, 4 and 8 s too woke the radio more than the promise needs. It also changed the losses drawn in `scenarios/deterministic/drawn/server-stays-on-the-standby.toml`, which then broke P12 with 771 ms against 471. There the session moved to a TCP path whose every round trip had stalled, which is [an open bug](../one-clock-for-late-data.md) that this fix neither causes nor mends.

**Test.** `faults/run quiet-phone-retries-udp-late`.
