# A backend that returned from a cut served a driver who had been revoked meanwhile

Status: fixed

The independent test of dispatch found it. For up to 2.2 s the backend gave the driver receipts, because having caught up once counted for ever.

It counts only while the balancers have counted the backend without a break. After a verdict, or 11 s without their answer, sessions
wait until the backend has learnt the revocations again. An outage of NATS or the store alone changes nothing.
[The order of revocations](../order-of-revocations.md) has the design and the costs.

Tests: `the_last_confirmed_revocation_or_lift_is_the_one_in_force_whatever_fails` and
`a_worker_that_may_have_been_taken_for_dead_is_counted_anew`.
