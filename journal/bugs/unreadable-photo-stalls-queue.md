# One unreadable file held up every other photo's outcome

Status: fixed

The independent test of the phone found it. Each of 30 receipts came 3 to 8 s late.

**Cause.** The one loop that loads and settles photos slept for 5 s after each failed read.

**Fix.** The file waits for its next try apart from the loop. It stays in `queued()`, since a locked phone may refuse it for
hours.

**Test.** `an_unreadable_photo_holds_up_no_other_and_is_sent_once_it_can_be_read`.
