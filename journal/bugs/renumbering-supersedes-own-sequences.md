# One update without a sequence made a dispatcher's own sequences `superseded`

Status: fixed

The independent test of [renumbering](lead-unheard-by-survivor.md) found it. A dispatcher's sequences were ahead of the backends' clocks. One update without a sequence, under the same sender, was numbered up to
16 million above them, so the dispatcher's next ones were `superseded`: for a second with microseconds, and for hours with written dates.

**Cause.** A phone's highest sequence was always taken for the lead of a backend's clock.

**Fix.** A backend tells the phone who chose each sequence, and the phone keeps that with each ID, on disk too. It gives its highest sequence only if backends picked at least half of the sender's [latest](picked-history-overtakes-own-sequences.md).
Otherwise the stray update is refused, as in release 0.2. The phone sees every session, so moves and restarts do not matter.

**What failed.** Each backend first remembered the dispatchers' own sequences for 16 s. That missed a driver who had moved, and [took retries for them](retry-turns-off-renumbering.md).
Asking only whether the highest was picked would fail on a retry whose first try was lost. Asking whether any was picked would fail on a dispatcher's second stray.

**Tests.** `an_update_without_a_sequence_does_not_pass_a_dispatchers_own`, and `faults/run renumbering-supersedes-own-sequences`.

**Cost.** One byte in each update. A sender that leaves out half of its sequences or more counts as giving none, and the manual says not to mix them.
