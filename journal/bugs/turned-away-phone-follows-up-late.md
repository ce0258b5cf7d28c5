# A phone that was turned away is late for its reset

Status: fixed

It was a known issue with an expected failure. For 30 s after a balancer's notice, a phone took 2 s longer than P2 allows to learn of a dead backend.

**Cause.** Such a phone sent no follow-up, on the ground that it would be shed too. The fleet may long have had room again.

**Fix.** It sends the follow-up. That costs a full fleet one tiny packet for each unanswered message, at most one in 0.65 s for a phone. The simulator's goals for overload still hold.

**Test.** `a_phone_that_was_turned_away_still_follows_a_message_up_in_time_for_a_reset`.
