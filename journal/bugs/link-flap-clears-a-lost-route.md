# With the reverse-path filter on, a link's flap left a balancer ready with no default route

Status: fixed

The independent test of [counting a loss with no refusal](path-filter-hides-a-lost-route.md) found it, against P4 and F1. A balancer had served far phones, and one client on its own subnet.
Its link flapped, and Linux dropped the default route. It stayed ready, and served no far phone.

**Cause.** The loss ended when any witness had a route again, and the subnet's route returns with the link. The filter left no reply to refuse.

**Fix.** A route that returns ends the loss of others only if it leads through a gateway. A look-up with `SO_DONTROUTE` tells which do.

**Tests.** `faults/run link-flap-clears-a-lost-route`, and the table in `a_loss_counts_only_after_a_sign_that_phones_need_the_route`.

**Cost.** While it has no IPv4 default route, a balancer makes one more look-up for each witness that has a route.

**Rejected.** Waiting for every witness would keep a balancer out after its default route was replaced by a route to its phones alone.
