# A healthy balancer that routed by source said that it could not reply

Status: fixed

The independent test of [comparing lost routes](restarted-balancer-takes-all-traffic.md) found it, against P4 and F1. Two balancers listened on a wildcard, and had default routes only for packets from the public address.
One lost its route and stayed ready, and its phones got no reply. No release has it.

**Cause.** The healthy balancer looked the lost address up from the wildcard, and found no route.

**Fix.** A route is lacking only if it is also lacking from each source that replies have had, and from the machine's own addresses (`Routes::lacks`). Those cover a balancer that has served nobody.

**Tests.** `faults/run source-routed-balancer-seems-no-better` and `a_route_is_lacking_only_if_no_source_has_it`.

**Cost.** While another balancer names a loss, each address is looked up from up to 41 sources. A machine whose only way out is from a management address seems to have the route.

**Rejected.** Naming the source in the heartbeat would not help balancers with different public addresses.
