# Under a CPU quota, a full worker holds back answers for up to 5 s

Status: fixed

A reading of the code found it, in a search for why a session had broken under a quota. It breaks P11, by which answers wait last.

**Cause.** On a full worker, what a session says unasked needs credit. An answer was whatever left within 100 ms of hearing from the phone. An acknowledgement waits 20 ms for a reply to ride on,
and a quota stands the worker still for up to 100 ms. After such a pause the acknowledgement passed for an unasked message, and waited for credit, for 5 s, or for the phone's repeat.

**Fix.** A session that owes an acknowledgement is answering, however late it is.

**Test.** `an_answer_that_a_pause_has_made_late_does_not_wait_for_credit_too` in homing-quic, which failed before.

**On real processes,** a worker with 0.04 cores and 6,000 pings a second had 214, 291 and 2,209 violations of P4, against 349, 1,114 and 1,190 before. That is within the noise of the busy machine.

**Cost.** An update may leave with that acknowledgement, as it may with a prompt one.

**What is not shown.** The broken session did not recur in 27 real runs under quotas of 0.04 to 0.08 cores, in pings and moves, most of them without this fix. So its cause is still unknown.

**An independent reading** of the change found no fault, and the older test that now shares its setup is as strict. No full worker was run for it.
