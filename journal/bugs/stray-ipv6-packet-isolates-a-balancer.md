# One IPv6 datagram takes a healthy IPv4 balancer out of service

Status: fixed

The independent test of [judging routes](node-that-cannot-reply-stays-ready.md) found it. A balancer listened on `[::]` and had only an IPv4 default route. One datagram from a far IPv6 source
made it stand aside for five minutes, while it served its phones. No release has it.

**Cause.** A refusal counted without any witness in a family that had served nobody. That was meant to catch a balancer that starts without its route.

**Fix.** A balancer must have seen a route go (`homing-udp/src/routes.rs`): that to an address which it served, or its default route while it has served nobody in either family.
Link-local IPv6 addresses are no witnesses, since they are looked up without their scope and would always seem cut off.

**Cost.** A balancer that starts without its route stays ready again, as in release 0.2. `HomingRepliesRefused` reports it.

**Rejected.** Keeping the old rule for a machine that has served nobody in either family would still let a stranger take out an idle balancer.
Keeping the witnesses while the way is lost would stop near clients from displacing them, but strays could then keep a healthy balancer out for good after one of its networks was removed.

**Tests.** In `routes.rs`: `a_stray_source_does_not_count_in_a_family_that_the_machine_does_not_route` and `a_stray_source_does_not_count_against_a_machine_that_reaches_its_phones`.
