# A drained worker stopped before the clients that it had sent a Retry returned

Status: fixed

The independent test of the core found it, with `always_retry` and stock clients on a path of 200 ms. They had neither a session nor a close 15 s later.

**Cause.** A Retry's ID names its worker, so that client can go nowhere else. The worker holds no state for it, and so took itself for empty.

**Fix.** A worker is not empty while the token of a Retry is valid. A Retry that the client asked for does not count, since that client is ours and dials again.

**Cost.** A backend that has just sent a Retry takes 10 s to stop, or its grace period if that is shorter.

**Test.** `an_empty_backend_waits_for_the_phones_that_it_has_sent_a_retry` in `homing-fleet`.
