# A balancer that no other node answers gives no close for a dead process

Status: partly fixed

**Since the redesign.** The proof below overlooked that the backend knows which of the two runs it is in. Its heartbeat now says whether another balancer answers it, and the case passes as first written ([the reasons](../what-a-balancer-can-know.md)). The proof holds only while another balancer did answer it in its last 2 s. What follows describes the design before it.

The manual listed it as a limit, though it breaks a promise. Variations of a dense seed found it. P2 asks only for a serving balancer, but with the
other balancers paused a killed backend's phones get no reset. Old dense seeds with late resets (3329325, 5212927) have no recorded fix, and no longer
draw the same scenarios.

**Cause.** The balancer cannot tell the closed port from a firewall of its own that rejects (`homing-fleet/src/balancer/verdict.rs`). [One
verdict](../one-verdict.md) has the reasons.

**Proof.** In one run the other balancers are paused and the backend is killed. In another they are cut from this balancer, and the backend's firewall rejects this balancer and blocks what goes to it,
while the others serve its phones. This balancer gets silence and the same ICMP messages in both. P3 forbids a reset in the second, since one balancer that cannot reach the owner must end nothing.
So it sends none in the first. It is `isolated` 3 s later, and gives its verdict as soon as any node answers.

**Test.** `faults/run lone-balancer-trusts-no-closed-port` shows it.

**Seen again.** At dense seeds 990161461 and 990280392, one of two balancers drains, starts again, and is paused before it is ready. The only backend is then killed, and its phones get no reset until another node answers.
The checker flags these because it takes a balancer for drained until it is ready.

At dense seed 1100098761 the only other balancer starts again beyond a cut, and the only backend is killed. The reset takes 1.2 s, since it waits until that balancer is written off.
At plain seed 1101045787 a balancer is deaf while the other drains, so it misses the goodbye. One backend is then cut off and the other is killed, and the reset waits 8 s for its restart.
At dense seed 1100050418 both other balancers are dead, and the only other backend is 400 ms slow and loses 30% of its packets. The wait for its answer makes the reset take 1.1 s. With that backend well, the verdict takes 0.4 s.
