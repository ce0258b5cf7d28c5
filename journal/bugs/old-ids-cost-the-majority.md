# With one listed balancer down, returning phones' old IDs cost every balancer its majority

Status: fixed

The independent test of the core found it. Six backends were replaced at new addresses, and both balancers restarted. None of 60 returning phones was
reset, and the key could not rotate afterwards.

**Cause.** Workers that are known only from IDs vote until every peer has been heard or found closed (`homing-fleet/src/balancer/footing.rs`). A
silent seed never is, so the strangers outvote the living and are never declared dead.

**Fix.** [A recent count of the fleet](../size-of-the-fleet.md) from any node stops those votes. That alone left this case, where the seed had never run:
the first balancers counted the fleet only after 12 s, and restarted before then. A balancer of a new fleet counts it as soon as it hears most of it.

**Test.** `old_ids_cost_restarted_balancers_no_majority_though_a_seed_has_never_run`, and `faults/run old-ids-cost-the-majority`.

**What is left.** If no balancer has run for 12 s and a listed one stays down, old IDs vote, since they may name living backends beyond a cut.
