# A node whose kernel refused every reply to phones stayed ready

Status: partly fixed

**Since the redesign.** A balancer is unfit while it has no route to an address in `balancer.routes_to`, or its firewall refuses both its replies and a test to that address. What is left is loss beyond its machine, which it cannot see ([the reasons](../what-a-balancer-can-know.md)). What follows describes the design before it.

The independent test of the core found it. A link was down for 0.2 s, so Linux dropped its static default route. The fleet had its own subnet, and heartbeats went on.
The balancer stayed ready and served none of 24 phones. A backend with direct return went on getting its share of new sessions. Release 0.2 has it too.

**Cause.** A refused send was only counted.

**Fix.** After a send is refused for want of a route, a node asks the kernel twice a second about three things (`homing-udp/src/routes.rs`). Its way to phones is lost while it has no default route,
the refused phone still has no route, and one of the last eight addresses that it served has none either. If it has served nobody, it must have seen the default route go instead.
A backend needs neither, since a false alarm costs it only a detour. A route that rejects counts as none, but never without a served address, since a list of reserved networks may hide a default route.
A backend then replies through the balancers. A balancer tells the workers, which reply through another, and it stands aside after 3 s if another is sound.
It then sends nothing by which to see that it was wrong, so its verdict lapses five minutes after the last refusal.
A later fix lets a balancer notice the loss [without a refusal](path-filter-hides-a-lost-route.md).

**What is left.** A firewall's refusal cannot be looked up without sending, so it is only reported, by `HomingRepliesRefused`. The case `firewall-refuses-a-balancers-replies` shows that.
The same holds for a lost route to some phones beside a default route, and for a balancer whose last eight clients are all on its own subnet (`nearby-clients-hide-a-lost-route`), or that has served nobody and has a route that rejects.
It also holds for a balancer that starts without its route (`balancer-started-without-a-route-stays-ready`). That one sees just what an idle balancer on a private network sees when a stranger writes to it:
no default route, nobody served, and a refused reply. [Standing aside for that](stray-ipv6-packet-isolates-a-balancer.md) was the worse fault.
A balancer with only nearby clients likewise sees just what one sees whose default route was replaced by narrower ones, when a stranger writes to it.

**Tests.** The cases `balancer-that-cannot-reply-stays-ready`, `balancer-with-no-default-route-stays-isolated`, `replaced-default-route-isolates-a-balancer`,
`rejecting-route-hides-a-lost-default` and `direct-backend-cannot-reply`, the tests in `routes.rs`, and `a_balancer_that_cannot_reply_stands_aside_only_while_another_can`.

**Cost.** A heartbeat is 1 byte longer, and each batch of replies takes a lock that is seldom contended. A balancer whose route stays away is ready for about 4 s in every five minutes.
One that has served nobody looks its default routes up twice a second.

**Rejected.** Judging by the share of sends that fail would let forged sources take an idle balancer out of service.
Expecting a route because another balancer has one was tried. The independent test of this fix showed that a balancer with policy routing, or on a private network, then stood aside for good after one refused reply.
Judging by the default route alone, once it had been seen, kept a balancer unready whose default route was replaced by narrower ones.
