# A balancer that restarted on the small side of a partition ended the large side's sessions

Status: fixed

The independent test of the fleet restarted such a balancer with its state intact. It declared the far side's workers dead, and about a quarter of their sessions ended when the cut healed.

The state file named balancers and no backends, so two nodes of six passed for two of three.

The fix is that [every node remembers the size of the fleet](../size-of-the-fleet.md).
`balancers_that_restart_on_the_small_side_of_a_cut_reset_nothing` fails without it. So do the simulator's random scenarios, which cut zones off, in steps too, and restart their nodes.
`a_balancer_that_restarts_on_the_large_side_of_a_cut_still_finds_the_dead` shows that true verdicts still come.
