# `homing forget-absent` stops at a balancer of release 0.2

Status: fixed

The independent test of the operator's tools found it. The command said that the balancer was down or had another secret, and told no later one.

**Cause.** That release ignores the request, and the first failure ended the loop.

**Fix.** Every balancer is asked. The report names those that were told and those that did not answer, and gives the old release as a cause.

**Test.** `a_balancer_that_does_not_answer_is_named_beside_those_that_were_told`.
