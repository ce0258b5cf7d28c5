# A balancer whose `backend_network` leaves out a backend drops its packets, or resets its sessions

Status: fixed

**Since the redesign.** A worker now mints no ID while a balancer that may take traffic could not route it. A balancer that hears a worker whose IDs it cannot route is unfit. What follows describes the design before it.

It was found by reading the code, and then shown on real processes. With IPv4 the balancer stayed ready and dropped the packets, and no session was reset in 30 s.
With IPv6, the only balancer restarted with a narrower network, and reset the living backend's sessions.

**Cause.** Nodes do not compare their networks. An IPv4 ID outside the range is taken for junk. An IPv6 ID holds only 32 bits of its worker's address, and the balancer takes the rest from its own network.
It then asks at the wrong address, hears nothing, and gives a verdict.

**Fix.** Such a backend still sends the balancer heartbeats, which it used to ignore (`homing-fleet/src/balancer/members/outsiders.rs`). It now logs a warning, and gives no verdict on the incarnations that they report.
It stands aside after 3 s if workers hear a ready balancer that misses none of them.

With IPv6 and prefixes of different lengths, an ID may also name the address of another running worker, which reset it as one of an earlier life. The balancer now tells that worker the incarnations
of its namesake. In an IPv6 network wider than a /96, a worker resets nothing until it has caught up, since a balancer that is starting forwards before it has heard them.

**What is left.** If no balancer holds every backend, they all stay ready, and drop that backend's packets until the setting is mended.

**Rejected.** Widening the range by itself. Some pairs of IPv6 addresses fit no range, and the range is what makes forged IDs rare.

**Test.** `faults/run backend-outside-the-network narrow-network-drops-a-backend namesake-resets-an-outsiders-sessions`. The first used to expect service through the narrow balancer. It now expects the warning, and that the same sessions go on once the network is right. `lone-narrow-balancer-drops-a-backend` shows what is left.
