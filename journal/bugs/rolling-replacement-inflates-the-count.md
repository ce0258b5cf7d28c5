# Balancers that were replaced in quick turn left the fleet with no majority

Status: fixed

The independent test of the fleet's fixes found it. Release 0.2 did not have it. Every node was drained and replaced twice, and then the balancers restarted. Four nodes remembered six, so no key rotated and no verdict came.
With one replacement, the newcomer waited for ever for the balancer that had left, which [blocked a verdict](drained-balancer-blocks-verdict.md).

**Cause.** Drained balancers stayed in the remembered size. Heartbeats also named them to newcomers, which never learnt that they had drained.

**Fix.** The size leaves them out, and no heartbeat names a balancer that is draining. Each balancer's state file lists those that have drained and may yet start again, so a restart still allows for them.
Nodes of release 0.2 go on naming them.

**Test.** `balancers_that_are_replaced_in_quick_turn_pass_on_the_true_size`, and `a_balancer_that_starts_as_another_leaves_does_not_wait_for_it`.
