# A wrong server on one network kept a phone off its slow, working one

Status: fixed

The independent test of the fix for paths (e1afccb) found it. With a round trip of 0.5 s on cellular and another QUIC server on Wi-Fi, no session came in 40 s. That fix had caused it.

**Cause.** Every race gave the next path a turn after 375 ms. The wrong server answered first, which ended the good handshake, and then failed.

**Fix.** A path that wins a race and gives no session sits out, until a race goes unanswered or every path has done the same. A winner's first timeout is not held against it.

**Test.** `a_wrong_server_that_answers_first_does_not_end_every_race` in homing-quic.

**Cost.** If the right server refuses a handshake while the other network is dead, one race is spent on the dead one, which takes 1.5 to 6 s.
