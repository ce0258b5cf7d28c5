# Replacing a lost half of the fleet no longer brought verdicts back

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), verdicts return as soon as that many balancers run, at any addresses. What follows describes the design before it.

The independent test of the fleet's fixes found it. Release 0.2 did not have it. One of two machines was lost, and the fleet was refilled to 11 nodes. It rotated no key and gave no verdict, while `homing status` exited with 0.

**Cause.** [Newcomers tip no balance](both-sides-grow.md), and exactly half was silent.

**Fix.** Of two equal halves, the one that had the lowest balancer address may now outgrow the other. Only one side can, so the two never condemn each other. `homing status` exits with 1 while a ready balancer has no majority, and names the remedy.

**What is left.** The other half, or a smaller part, needs `homing forget-absent`. It sees what the smaller side of a cut sees.

**Proof for what is left.** Take two runs with the same start. In one, half of the fleet or more loses power, and the rest is refilled. In the other that part is cut off and serves on, and the rest is refilled just the same.
The rest gets the same packets and has the same disks in both. A verdict in the first run is therefore a verdict in the second, where it ends living sessions. Release 0.2 gave it in both.

**Rejected.** Letting the bar lapse, since a long cut would then end the larger side's sessions. Taking a balancer's removal from `fleet.balancers` as the operator's word was built and undone, since names are looked up again and each side's DNS may drop the other.

**Test.** `of_two_halves_that_grow_only_that_of_the_lowest_address_judges`.
