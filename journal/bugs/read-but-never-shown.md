# An update without a sequence was answered `read` and never shown

Status: fixed

The independent test of dispatch sent ten such updates at once, and 2% were lost. Whichever backend took a request gave it its own
clock's microsecond. Two backends picked the same one, and the phone took the second update for a retry.

The backend that holds the session picks the sequence, from one rising counter: see [the design](../updates-without-a-sequence.md).
`every_answer_is_true_and_each_phone_shows_its_updates_once_and_in_order` and `a_burst_of_updates_without_a_sequence_is_shown_as_it_was_answered` show it.
An answer for an update that was never sent has no `sequence`.
