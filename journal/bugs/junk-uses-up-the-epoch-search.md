# After every disk is lost, made-up IDs use up the search for the epoch

Status: open

The manual listed it as a limit, though it breaks a promise. Old sessions then get no reset, against P2.

**Cause.** Each balancer tries only 16 IDs that it cannot open, and none if the range holds over 2^32 workers
(`homing-fleet/src/balancer/lost_epoch.rs`). A false find would drop every live key, so the tries are rationed.

**Test.** `faults/run junk-uses-up-the-epoch-search` shows it.
