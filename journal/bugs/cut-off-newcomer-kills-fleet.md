# A balancer that started in a cut-off rack declared every backend dead

Status: fixed

The independent test of the fleet cut off two of five balancers, and restarted one without its state, or twice. When the cut healed, 60 of 60 healthy sessions were reset.

Balancers name only the peers that they hear. The newcomer heard every balancer that it knew of, and so took itself to be fit to judge.

The fix is that [every node remembers the size of the fleet](../size-of-the-fleet.md).
`balancers_that_restart_on_the_small_side_of_a_cut_reset_nothing` fails without it. So do the simulator's random scenarios, which cut zones off, in steps too, and restart their nodes.

Readiness takes no longer, and neither does a verdict on the large side. A fleet that has lost half of its nodes for good cannot be made to judge again by restarting its balancers. It
needs more nodes, or a start with no state files. Each node rewrites its state file when the fleet's size changes.
