# Quick soft moves with a standby stalled a session, and about 20 ended it

Status: fixed

The independent test of the clients found it. The fix for [moves that cost two IDs](soft-moves-cost-two-ids.md) had caused it. In a silence, an app switched to a new network every 200 ms and named the last as its standby.
Each worked, with a round trip of 600 ms. No echo came, and 8 of 8 sessions ran out of IDs.

**Cause.** When moves outrun their paths, one of them is kept until it is answered. The standby took that one over, and the next standby ended it. So no leg outlived two moves.

**Fix.** Such a leg keeps its claim while it serves as the standby, and goes back among the ports on trial when it is replaced (`ClientPaths::see_through`). It costs no further ID.

**Test.** `soft_moves_with_a_standby_that_outrun_working_paths_stall_nothing` in `homing-quic`.
