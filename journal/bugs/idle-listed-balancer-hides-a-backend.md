# A listed balancer that did not run stood in for a backend beyond a cut

Status: fixed

The independent test of the core found it, in three runs of three. The near balancers were down for 14 s during a cut. Once they were back, a served driver was `offline` for up to 14 s.

**Cause.** With no recent count, every listed balancer has a vote. The balancer held the sum of all votes against the size that it remembered, so that vote made up for a backend's.
Two counts were also merged by their sums, so the balancers of an old one hid a backend of a later one.

**Fix.** Backends' votes are compared only with backends' votes, and counts are merged role by role (`balancer/footing.rs` and `roll.rs` in `homing-fleet`).

**Test.** `a_listed_balancer_that_does_not_run_stands_in_for_no_backend`, `the_balancers_of_an_old_count_stand_in_for_no_backend_of_a_later_one`, and the case `idle-listed-balancer-hides-a-zone`.

**Cost.** A merged count can be larger than the fleet ever was, until a balancer takes a new one.
