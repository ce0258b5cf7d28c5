# A balancer that was restarting during `homing forget-absent` never got a majority

Status: fixed

The independent test of the operator's tools found it. Two of four balancers were left, and one of them was restarting when the command ran. It rotated no key and gave no verdict, and after a rolling restart neither did.

**Cause.** It gave the absent balancers votes, because they were still listed (`homing-fleet/src/balancer/peers.rs`).

**Fix.** A count names its balancers. One that it leaves out, and that nobody hears, has no vote. A listed one keeps its vote only while the count is old, since it may have been added since.

**Test.** `a_balancer_that_was_restarting_follows_the_operators_word_to_another`.
