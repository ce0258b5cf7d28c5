# When a cut shifted, the side that had been the larger condemned a backend of the other

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), backends that start or return give neither side of a cut more votes. What follows describes the design before it.

The independent test of the core found it. Release 0.2 has it too. Three nodes of seven were cut off for 15 s, and then a backend moved to their side. The first side, now three of seven, declared it dead, and its sessions ended at the heal.
The simulator found another way at dense seed 714008959: a balancer crossed a cut with news of two deaths, but not of the restarts, so 3 of 7 passed for 3 of 5.

**Cause.** Nodes that were given up lost their votes on one side, and kept them on the other (`homing-fleet/src/balancer/footing.rs`).

**Fix.** A worker that is declared dead in silence, and a balancer that is written off, go on counting as silent votes. Those lapse after ten minutes, and [never while a balancer is lost](cut-shifts-after-ten-minutes.md).
A goodbye or a closed port still ends a vote at once. A balancer that has drained counts against a verdict for 12 s, since it may have started again beyond the cut
(`a_balancer_in_a_rolling_restart_counts_for_the_far_side_of_a_cut`).

**Tried.** Asking for half of the size that was last agreed, whatever the kind of death. A fleet with one absent balancer then lost its majority for good when most backends were replaced by fewer, and an existing test caught that.

A balancer that restarts takes over the votes in the count that it is told, and the count names its balancers. A seed whose port is closed therefore no longer stands in for a silent balancer (dense seed 930008965).
It learns of a recent drain from its state file (`faults/run restart-forgets-a-drained-balancer`), or from another balancer if its disk is empty (dense seed 901009265).
Backends that start beyond the cut [keep their sessions](returning-nodes-are-outvoted.md), even if the balancers on this side restart (dense seed 930227226).

Backends that were restarting as the cut began made the far side the larger in plain seed 913074569 and dense seed 950000073. While a balancer is lost, those that ended in the 12 s before that
therefore count against a verdict, unless they have returned or been replaced. The count passes their number on (`balancer/footing/turnover.rs`, `backends_in_a_rolling_restart_count_for_the_far_side_of_a_cut`).
Counting only goodbyes was not enough, since a balancer may learn of the end from another.

**What is left cannot be fixed.** A backend that was on the smaller side when the cut began is condemned, even if that side has since outgrown the other. Take two runs. In one, a balancer and a backend of five nodes lose power.
In the other they are cut off, and three backends start beside them. Unless a phone of a new backend crosses over, the other three get the same packets in both. P2 demands a verdict in the first run.
Sparing the backend would mean no verdict whenever any balancer is silent. `faults/run far-side-outgrows-unseen` shows it.

**Rejected.** Counting the backends that crossing phones name as silent votes. Replayed IDs could then stop every verdict.

**Test.** `a_side_that_was_the_larger_condemns_nobody_once_the_cut_has_shifted`, and `news_of_deaths_gives_the_small_side_of_a_shifting_cut_no_majority`. `a_seed_that_is_not_running_stands_in_for_no_silent_balancer` and `a_balancer_in_a_rolling_restart_counts_for_the_far_side_of_a_cut` have the restarts. The opposite is `nodes_that_were_given_up_lose_their_votes_after_ten_minutes`.

**Cost.** Silent losses add up. Once they reach half of the fleet, a balancer among them, verdicts wait for `homing forget-absent`. Backends that ended just before the balancer was lost add to them for ten minutes.
