# One update without a sequence made a dispatcher's own sequences `superseded`

Status: partly fixed

The independent test of [renumbering](lead-unheard-by-survivor.md) found it. A dispatcher's sequences were ahead of the backends' clocks. One update without a sequence, under the same sender, was numbered up to
16 million above them, so the dispatcher's next ones were `superseded`: for a second with microseconds, and for hours with written dates.

**Cause.** A phone's highest sequence was always taken for the lead of a backend's clock.

**Fix.** The stray update is refused, as in release 0.2, if that sequence is more than twice the time in microseconds, or if this backend was given it by a dispatcher in the last 16 s.
By then a dispatcher's microseconds have moved on by more than renumbering adds.

**Test.** `an_update_without_a_sequence_does_not_pass_a_dispatchers_own`.

**Cost.** A retry under a picked sequence looks like a dispatcher's own. If only the phone remembers a lead, updates without a sequence can be `superseded` for 16 s after such a retry.

**What is left.** If the driver has moved to another backend in those 16 s, or the dispatcher's microseconds have stood still, the stray update still passes them by up to 16 million. The answers are true.
Only the phone could tell the two kinds apart, and it is not told which were picked. The manual says not to mix them under one sender. `faults/run renumbering-supersedes-own-sequences` shows it.
