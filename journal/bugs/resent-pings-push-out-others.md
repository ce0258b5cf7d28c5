# A drain during a NATS outage lost other drivers' confirmed pings

Status: fixed

The independent test of [kept pings](confirmed-ping-dies-with-a-node.md) found it. Two backends each held about 10 MiB of pings, and one was drained. Its phones sent theirs again to the other,
whose queue overflowed. 420 of 2,080 confirmed pings were never published, though every app still held them.

**Cause.** A backend counted the pings that it had dropped as passed on, and never asked for them.

**Fix.** The relay knows up to which ping it has dropped some. A session that began keeping before that is told of none as passed. Once less than 2 MiB waits, its phone is asked to send again [those that had come by the drop](late-resends-prolong-overload.md).
Phones are asked for 8 MiB a second, lest they fill the queue again. The session then waits for a ping out of turn, since those that were on their way say nothing of the repeat.

**Tests.** `a_confirmed_ping_that_others_push_out_of_a_full_backend_is_still_published`,
`a_confirmed_ping_that_the_backend_drops_goes_again_on_the_same_session`, `a_dropped_ping_is_asked_for_once_there_is_room_and_never_called_passed` and `phones_are_asked_to_repeat_a_few_at_a_time`.

**Cost.** After an overflow, those phones repeat pings that were published too. A session whose word is due and held up wakes every 3 s. It holds 56 more bytes while its phone keeps pings.

**What is left.** The queue still keeps only its latest 16 MiB, repeats included. A ping that it drops is lost if no app keeps it: the app has ended, has pinged 1,024 times or 512 KiB since, or is of release 0.2.
Dropping the repeats first would not do alone, since they are the only copies if the earlier backend has died.
