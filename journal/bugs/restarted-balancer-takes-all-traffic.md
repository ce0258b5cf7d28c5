# Balancers stood aside for a restarted one that lacked the same route

Status: fixed

The independent test of the core found it. Its script was lost, so the case was worked out from the bug's name and the code. Every balancer lost its default route, and all stayed ready, since none did better.
One then restarted, and all the others stood aside for it. No release has it.

**Cause.** Since [a balancer must see a route go](stray-ipv6-packet-isolates-a-balancer.md), one that starts without the route reports no trouble. The others took that to mean that it had the route.

**Fix.** A balancer names up to four addresses that it has lost its route to, in its heartbeats to other balancers. Each of those looks them up. One that has a route to none of them tells the workers that it cannot reply either,
so nobody stands aside for it. It does not stand aside itself, since it may be on a network that needs no such route. The addresses are ones that were served, so a stranger with no route cannot choose them.

A worker whose balancers all said that they could not reply also kept replying through one that was dead or draining. It now prefers any that is running.

**Tests.** `faults/run restarted-balancer-takes-all-traffic`, `no_balancer_stands_aside_for_a_restarted_one_that_lacks_the_same_route` and `replies_leave_a_draining_balancer_though_the_others_lack_a_route`.

**Cost.** A heartbeat is 1 byte longer, and up to 68 more between balancers while a route is lost.

**Rejected.** Keeping the witnesses in the state file would miss a new or wiped balancer. Letting any refusal count against a balancer would let a stranger keep a broken one in service.
