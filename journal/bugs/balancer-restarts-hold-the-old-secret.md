# `retire-secret` never succeeded while balancers kept failing

Status: fixed

The independent test of the core saw it wait for 350 s while two balancers at a time were killed, paused and drained. No backend failed.

**Cause.** A lost balancer's secrets are held for 200 s if it knew a worker that this one did not, and that was judged at its last heartbeat. A balancer that has just started knows
no worker, so any peer that failed just then began a hold. The peer's needs include the holds, so each hold led to the next.

**Fix.** A balancer makes that hold only once it has caught up, and not if it has by then known the same workers as the lost one.
With such faults in the tests' rig, 24 of 30 replacements had not ended after 380 s. Now all end, 12 of them after one hold of 200 s.

**Test.** `a_balancer_that_starts_as_another_fails_holds_no_secret_once_it_knows_the_same_workers`.

**Cost.** None.
