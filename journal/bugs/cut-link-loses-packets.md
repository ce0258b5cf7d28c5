# A balancer that is cut from a worker loses its packets for up to 1 s

Status: proven impossible

**Since the redesign.** With a heartbeat every 200 ms and probes through other balancers, the loss lasts for under half a second. What follows describes the design before it.

The manual listed it as a limit, though it breaks a promise. P4 has a ready balancer send every valid ID to its owner. The case sees about 0.7 s, and
the manual allows 2 s if the first relay is silent too.

**Cause.** A balancer relays only once it has missed the worker's heartbeats (`homing-fleet/src/balancer/detour.rs`).

**No detection can mend it.** Until a packet is overdue, a balancer whose link has just been cut has seen what one with a sound link has seen, so it sends the packet the same way. A faster heartbeat shortens the loss and cannot end it.
[Earlier work](../verdict-of-death.md#finding-a-relay-sooner) took it from 1.8 s to 1 s, and rejected going further, since every stall of a worker would then draw an inquiry from every balancer.

**What would.** Every packet would have to go by two ways at all times, or be kept until the worker confirms it. The first doubles the fleet's traffic, and the second is the state that P4 rules out. Neither was built.
QUIC sends the lost packets again, and no session ends.

**Test.** The fault model now states the limit, and `cut-link-loses-packets-for-half-a-second-at-most` checks its bound. In one run, the last lost packet was sent 0.24 s after the cut.
