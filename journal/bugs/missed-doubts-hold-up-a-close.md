# Doubts that come and go hold up a close

Status: fixed

A review of the code suspected it. With doubts for 1.5 s in every 3 s, a dead session stayed open beside a healthy second one.

**Cause.** After one round without a doubt, every later one started the wait again, whatever the second session had heard.

**Fix.** A prompt answer on the second session counts as a doubt does, and each new count forgives one round. [The rule for silent sessions](../liveness.md) has the options and the cost.

**Test.** `a_healthy_second_session_makes_up_for_doubts_that_come_and_go`.
