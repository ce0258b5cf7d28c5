# An update was `unknown` just after a drain, though the phone was there

Status: fixed

Reruns of the test of [`via` subjects](via-after-leaving.md) showed it in 5 runs of 40. The answer is allowed, but it took 5 s and a retry.

**Cause.** The driver had a dead session on one backend and a living one on another, and her keeper was the backend that left. Each of the two told the next keeper at its own next heartbeat.
For up to a second that keeper could know of only the dead session, and it sent the update there with no other to try.

**Fix.** A backend tells the new keepers as soon as it hears that one is leaving, which is 200 ms before that one exits.

**Test.** `the_heir_of_a_keeper_that_has_left_knows_of_the_newest_session_too`.

**What is left.** The same `unknown` can come in the second after a backend starts or is found dead. Telling at each such change would scan every session hundreds of times when a large fleet regains NATS.
