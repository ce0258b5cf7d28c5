# A history of picked sequences let a stray update overtake a sender's own

Status: fixed

The independent test of [the phone's vote](renumbering-supersedes-own-sequences.md) found it. After 20 updates without a sequence, a dispatcher began to give its own, from a clock 2 s ahead.
Five later, one had none. It was numbered above them, and the next ten were `superseded`.

**Cause.** The vote ran over all that the phone remembered, so a change of habit took up to 512 updates to show.

**Fix.** The sender's last eight marked updates decide. That alone would take a run of retries for a change of habit. So if a picked sequence is itself ahead of the refused one, which shows that
a backend's clock was ahead, the vote over all that the phone remembers will also do.

**Tests.** `a_sender_that_has_begun_to_number_its_own_is_not_passed` and `a_run_of_retries_is_passed_if_picked_ones_are_ahead_too`.

**What is left.** A stray among a sender's first four own sequences still overtakes them. `faults/run stray-overtakes-first-sequences` shows it.

**Why it stays.** The phone has then seen picked sequences, a higher one S that came in a header, and a picked one below S. It sees the same if S is [the retry of one that a clock ahead picked](retry-turns-off-renumbering.md),
which `faults/run retry-turns-off-renumbering` plays. Showing the last update supersedes the first dispatcher's S + 1, and refusing it supersedes all of the second's updates until the time catches up.
Any threshold only moves the line between the two. Backends could tell them apart only by a record of every picked sequence that outlives them all, and updates would then wait for the photo store.

**Since then.** An update without a sequence now [has no order](../updates-without-a-sequence.md#why-that-was-given-up), so it neither supersedes nor is superseded.
