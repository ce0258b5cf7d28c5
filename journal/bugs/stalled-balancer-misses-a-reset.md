# A balancer's brief stall cost a stock client its reset

Status: fixed

**Found by** [holding processes up](../flaky-checks.md) under `survivors-reset-no-stranger`, after that case had failed once in CI.

**Promise.** A machine that is lost in silence is reported to a stock client within 25 s.

**How it showed.** Under holds of up to 400 ms, 2 runs of 40 had phones whose probes, 3 to 9 s after the verdict, got no reset. A stock client doubles its pauses, so each had only that one probe within the limit.

To force it, 59 quiet phones of a lost backend spoke in turn to one of two balancers, after its verdict, while the other was stopped for 450 ms in every 700. Eight waited over 150 ms for their resets, and one 1.2 s. With no stops, none waited over 50 ms.

**Cause.** A balancer reads its messages before it runs its timers. If its last tick was over 240 ms old, it answered an inquiry with a count of nothing, although the tick that followed kept the count through any stall of up to 800 ms.
That answer took its vote away, and with a bare quorum the verdict lapsed until the next inquiry, a second later. The fleet's tests missed it, since their balancers run their timers first.

**Fix.** A witness and its own tick go by one rule: only a pause of over 800 ms ends a count. The stall itself is not counted as silence, since a sign of life may be waiting unread. It costs nothing. In the forced trial, no phone then waited over 51 ms.

**What stays.** After a longer pause a witness must look for a second before it votes again. With a bare quorum, resets stop for that long.

**Test.** `a_witness_that_stalls_does_not_hold_up_resets`, in `crates/homing-fleet/tests/fleet/resets.rs`, fails without the fix.
