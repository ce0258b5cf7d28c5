# A retry with a picked sequence turned off renumbering for 16 s

Status: fixed

The independent test of dispatch's second fixes found it, on real processes. A backend whose clock was ten minutes ahead picked a sequence and answered `unknown`. It restarted with the right time, and the
dispatcher retried with that sequence, as the manual says. The next eight updates without a sequence were `superseded` and never shown.

**Cause.** The backend guessed from the last 16 s whether a sender numbers its own updates, and took the retry for such a number.

**Fix.** The phone decides, as in [the opposite bug](renumbering-supersedes-own-sequences.md). A retry of an update that it has had changes nothing there, and one whose first try was lost is outvoted.

**Tests.** `an_update_without_a_sequence_passes_the_retry_of_a_picked_one`, and `faults/run retry-turns-off-renumbering`.

**What is left.** If such retries are most of what a phone has read from the sender, as when one is its first update, or [five of its last eight](picked-history-overtakes-own-sequences.md) with no picked one ahead, the lead stands until the time catches up, as in release 0.2. It takes a clock that was ahead,
a lost first try, and the restart of every backend. `faults/run first-update-is-a-retry` shows it.

**Why it stays.** The phone and the backends have then seen one update with a sequence S, and one without. They see the same if S is the dispatcher's own, and S + 1 is to follow.
Phones show updates in rising order, so showing the second costs S + 1, and one of the two dispatchers must get `superseded`. Only a mark in the number itself could tell them apart.
A mark in its low bits makes two backends likelier to pick the same number, which gives a false `read`, and a dispatcher's numbers can bear it by chance. One in its high bits would overtake every sequence that release 0.2 picks.

**Since then.** An update without a sequence now [has no order](../updates-without-a-sequence.md#why-that-was-given-up), so it neither supersedes nor is superseded.
