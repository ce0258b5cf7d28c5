# A node whose kernel refused every reply to phones stayed ready

Status: partly fixed

The independent test of the core found it. A link was down for 0.2 s, so Linux dropped its static default route. The fleet had its own subnet, and heartbeats went on.
The balancer stayed ready and served none of 24 phones. A backend with direct return went on getting its share of new sessions. Release 0.2 has it too.

**Cause.** A refused send was only counted.

**Fix.** Twice a second a node looks up its default route (`homing-udp/src/routes.rs`). Its way to phones is lost while that route is missing, once a send has been refused for want of it.
A backend then replies through the balancers. A balancer tells the workers, which reply through another, and it stands aside after 3 s if another is sound.
A balancer counts the route as missing only if it has seen one since it started, so a private network with no default route is not taken for the fault.
One that starts without its route stays ready. The case `balancer-started-without-a-route-stays-ready` shows that, and is an expected failure.
`HomingRepliesRefused` reports any other cause of refusals, such as a firewall or a lost route to some phones.

**Tests.** The cases `balancer-that-cannot-reply-stays-ready`, `balancer-with-no-default-route-stays-isolated` and `direct-backend-cannot-reply`, and `a_balancer_that_cannot_reply_stands_aside_only_while_another_can`.

**Cost.** A heartbeat is 1 byte longer. Each look takes a few system calls.

**Rejected.** Judging by the share of sends that fail would let forged sources take an idle balancer out of service. A balancer that stands aside also sends nothing by which to see that it has recovered.
Expecting a route because another balancer has one was tried. The independent test of this fix showed that a balancer with policy routing, or on a private network, then stood aside for good after one refused reply.
