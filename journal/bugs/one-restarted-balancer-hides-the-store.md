# One restarted balancer hid the step that the others remembered

Status: fixed

The independent test of the store found it. Backends that had lost their state started on a wrong store, and a delivery got a second receipt, though two of three balancers knew of the right one.

**Cause.** A worker kept only the last answer to its heartbeat, and the restarted balancer, which was the farthest, answered last.

**Fix.** A worker keeps the greatest remembered note of all the answers, even of those that it otherwise sets aside. A balancer also [keeps that note on its disk](a-fresh-fleet-accepts-a-wrong-store.md).

**Test.** `a_balancer_that_has_forgotten_the_greatest_note_does_not_hide_it`.
