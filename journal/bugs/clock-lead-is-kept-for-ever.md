# A clock that was once ahead gave picked sequences a lead for good

Status: fixed

The independent test of the reworked dispatch found it. One backend ran ten minutes ahead for 3 s, or one revocation had a sequence that far ahead. Every picked sequence kept that lead through
rolling restarts, so a dispatcher's own microseconds got `superseded`, and after a cold start so did every update without a sequence.

Updates were numbered by the clock that stamps revocations, which only ever jumps forward. They have [a counter of their own](../updates-without-a-sequence.md), which no revocation moves.
A lead ends 10 s after its backend if nothing was numbered by it, and otherwise fades. The tests are in `agent/tests/leads.rs`. A tick grows by some tens of bytes.

We first tried one slow high-water mark for the fleet. Backends fell back to it at different times, and the seeded test of answers found a false `superseded`. So each reading carries the point at which it slows.

If all backends restart before a lead has faded, only the phone remembers it, and [it says how far its updates went](lead-unheard-by-survivor.md). The fault case `clock-lead-outlives-the-fleet` tests that.
