# A balancer that is cut off with a backend stays ready, if the cut comes in two steps or no phone moves

Status: fixed

**Since the redesign.** A balancer now grades itself from what it reaches, and the router prefers one that hears a quorum ([why](../quorum.md)). What follows describes the design before it.

The independent test of the fleet found it. In both cases it was ready for 30 s, and its five old phones were neither served nor closed. A balancer
that does stand aside returns after ten minutes of the cut, which no case waits for.

**Cause.** `homing-fleet/src/balancer/peers.rs` decides only once, when a balancer goes missing, whether a backend went with it. And the signal is an
ID of a new epoch, which only a phone that crosses from the other side can bring.

**Fix.** The larger side rotates the key whenever a balancer is silent, and again when a worker falls silent after that. Without the second rotation, a backend that crosses later
takes the new epoch with it, and the signal means nothing for 100 s. The first version lacked it, and the test caught that.

A balancer that restarted behind the cut knew no worker beyond it, and took the signal for junk. It now also believes IDs that name a worker in its state file
(`a_balancer_cut_off_with_a_backend_stands_aside_again_after_a_restart`).

**Cost.** A balancer's machine that vanishes brings a rotation after 3 s, and every 100 s for ten minutes. Each waits while a phone needs the oldest key.

**With no phone crossing, no rule can mend it.** Take two runs. In one, a cut parts a balancer and a backend from the rest. In the other, the rest lose power. Unless a packet comes from the far side,
the two get the same packets in both. Standing aside is right in the first, and in the second leaves no ready balancer beside a working backend. The larger side could send to the silent balancer's public
address, but with a shared address that packet never leaves its own side, and a cut between zones usually stops it too. That was not built. The return after ten minutes has the same reason: the signal has to lapse.

**When every balancer has lost the zone of some backend,** none can stand aside for a better one (`faults/run every-balancer-misses-a-zone`). Making one give way leaves the other ready, and it still misses a backend.
Only relaying phones' packets through a worker of the third zone would mend that. It was not built, and that bug is open.

**Test.** `a_balancer_stands_aside_whenever_a_backend_joined_it_beyond_the_cut`, and `faults/run partition-signal-missed`. `faults/run partition-signal-needs-a-move` shows what is left.
A balancer that restarts behind the cut with an empty disk [learns of the workers beyond it from those beside it](wiped-balancer-stays-ready-behind-a-cut.md).
