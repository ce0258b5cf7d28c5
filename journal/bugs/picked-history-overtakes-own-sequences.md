# A history of picked sequences let a stray update overtake a sender's own

Status: fixed

The independent test of [the phone's vote](renumbering-supersedes-own-sequences.md) found it. After 20 updates without a sequence, a dispatcher began to give its own, from a clock 2 s ahead.
Five later, one had none. It was numbered above them, and the next ten were `superseded`.

**Cause.** The vote ran over all that the phone remembered, so a change of habit took up to 512 updates to show.

**Fix.** The sender's last eight marked updates decide. That alone would take a run of retries for a change of habit. So if a picked sequence is itself ahead of the refused one, which shows that
a backend's clock was ahead, the vote over all that the phone remembers will also do.

**Tests.** `a_sender_that_has_begun_to_number_its_own_is_not_passed` and `a_run_of_retries_is_passed_if_picked_ones_are_ahead_too`.

**Cost.** A stray among a sender's first four own sequences still overtakes them, since [they look like retries](retry-turns-off-renumbering.md).
