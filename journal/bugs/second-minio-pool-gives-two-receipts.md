# After MinIO gained a pool, a sixth of raced deliveries got two receipts

Status: fixed

The independent test of the store found it. It showed in 130 of 689 deliveries.

**Cause.** With two pools MinIO refuses a later create but not a racing one, and creates were raced only once in a store's life.

**Fix.** Backends race creates at each start, after each outage and every five minutes, and `photos create` relabels the bucket. Backends read the
label at every look. One that has seen two winners runs a trial eight times as long before it goes on. A start costs about 40 more requests. A service
that changes with no outage may be [found only at the next trial](service-begins-to-overwrite.md), so the manual says to stop the backends first.

**Tests.** See `a_service_that_comes_to_let_two_racers_win_is_refused_and_then_given_claims_for_good`.
