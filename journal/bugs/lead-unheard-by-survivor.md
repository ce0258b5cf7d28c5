# A backend that was cut from NATS numbered updates below a dead backend's

Status: fixed

The independent test of dispatch's second fixes found it. One of two backends has a clock that is ten minutes ahead. While the other is cut from NATS
for 8 s, it numbers an update and is killed. Later updates without a sequence were then `superseded`, for the ten minutes.

**Cause.** Only the phone was sure to remember the lead, and its answer did not say how far its updates went.

**Fix.** The answer now carries the sender's highest sequence. If the backend picked the refused sequence itself, and no later update can explain the refusal, it numbers the update again, above the phone's.
The update must still be under 450 ms old. Otherwise the answer is `unknown` with no sequence, and the next try starts above. The floor is that driver's alone, since a phone
must not move the fleet's counter. It shrinks by each whole second between updates. "One above the phone's" would let two backends pick the same sequence, and the second update would be `read` unseen.

**Tests.** `updates_pass_a_lead_that_only_the_phone_remembers_and_it_fades`, and `faults/run clock-lead-outlives-the-fleet`.

**Cost.** Eight bytes in such an answer, and one more round trip for a session's first update under a lead. A phone of release 0.2 does not say, so it keeps the bug.
