# When a cut shifted, the side that had been the larger condemned a backend of the other

Status: partly fixed

The independent test of the core found it. Release 0.2 has it too. Three nodes of seven were cut off for 15 s, and then a backend moved to their side. The first side, now three of seven, declared it dead, and its sessions ended at the heal.
The simulator found another way at dense seed 714008959: a balancer crossed a cut with news of two deaths, but not of the restarts, so 3 of 7 passed for 3 of 5.

**Cause.** Nodes that were given up lost their votes on one side, and kept them on the other (`homing-fleet/src/balancer/footing.rs`).

**Fix.** A worker that is declared dead in silence, and a balancer that is written off, go on counting as silent votes. Those lapse after ten minutes, and only while the balancer has a majority.
A goodbye or a closed port still ends a vote at once. A balancer that has drained counts against a verdict for 12 s, since it may have started again beyond the cut
(`a_balancer_in_a_rolling_restart_counts_for_the_far_side_of_a_cut`).

**Tried.** Asking for half of the size that was last agreed, whatever the kind of death. A fleet with one absent balancer then lost its majority for good when most backends were replaced by fewer, and an existing test caught that.

**What is left.** The votes must lapse some time, or every loss would count against the fleet for ever. So a cut that shifts after ten minutes still shows it, and so can one in which the first side's balancers restart.
That side then gets the same packets as when the nodes had died. So does a side that has most of the fleet as it last knew it, when the fleet has grown out of its sight (dense seed 714028137).

A balancer that restarts in the 12 s after another's drain reads of that drain in its state file (`faults/run restart-forgets-a-drained-balancer`). With an empty disk it can still condemn.

**Test.** `a_side_that_was_the_larger_condemns_nobody_once_the_cut_has_shifted`, and `news_of_deaths_gives_the_small_side_of_a_shifting_cut_no_majority`. The opposite is `nodes_that_were_given_up_lose_their_votes_after_ten_minutes`.

**Cost.** Silent losses within ten minutes add up. Once they reach half of the fleet, a balancer among them, verdicts wait for `homing forget-absent`.
