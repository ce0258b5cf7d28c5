# With one listed balancer down, returning phones' old IDs cost every balancer its majority

Status: open

The independent test of the core found it. Six backends were replaced at new addresses, and both balancers restarted. None of 60 returning phones was
reset, and the key could not rotate afterwards.

**Cause.** Workers that are known only from IDs vote until every peer has been heard or found closed (`homing-fleet/src/balancer/footing.rs`). A
silent seed never is, so the strangers outvote the living and are never declared dead.

**A fix to try.** Stop counting strangers once the balancer has caught up from a settled peer, and let their votes lapse.

**Test.** `faults/run old-ids-cost-the-majority` shows it.
