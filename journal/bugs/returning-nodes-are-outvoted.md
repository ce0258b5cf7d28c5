# Backends that return beside the smaller side of a cut lose their sessions

Status: fixed

The independent reading of the checks found it, in dense seed 700053914 and plain seed 710038706. Two of three balancers are cut off while the backends are down. The backends return beside the third, and
serve phones without a break. The two declare them dead, and those sessions are reset, though their side has four nodes of six. That breaks P3.

**Cause.** By reading: the two were most of the fleet when the cut began, and [nodes that join later never outvote that](both-sides-grow.md). Phones' IDs name the new backends to them, and they count those backends' silence.

**Fix.** A balancer that knows of no running worker, and misses a balancer, does not count the silence of a worker that it has never heard. It also stands aside while phones name such a worker.
Refusing the verdict alone kept the sessions, but broke P4, since the two stayed ready.

Three more ways to it needed rules of their own:

- One backend still ran on the balancers' side. A balancer now [judges only the incarnations that its side has heard](../whom-a-new-balancer-judges.md).
- The two had heard one of the backends (dense 714028137). A side with no worker now counts the backends that ended in the last ten minutes as silent, since they may have started again.
- Every balancer restarted while a backend was silent, which dropped its vote, and three nodes of six passed for three of five (dense 720037932). The nodes of a remembered count now vote like any that were lost.

**Tried.** Letting no side without a worker judge while it misses a balancer. The phones of a fleet's only backend then got no close when it was lost with one balancer of four, and an existing test caught that.

**Test.** `faults/run returning-nodes-are-outvoted`, `backends_that_start_beyond_a_cut_keep_their_sessions`, `a_side_with_no_worker_counts_the_backends_that_may_have_started_again_beyond_the_cut`
and `a_restart_of_every_balancer_takes_no_silent_workers_vote`. It has not been shown on real processes.

**Cost.** While a balancer is lost, the phones of a backend that came and went unheard get no reset. Backends that were lost while no balancer ran vote for ten minutes.
