# A session that never acknowledged held 120 kB of probes' records, and counted as 4

Status: fixed

The independent test of overload found it. Each of the peer's packets cleared the back-off, each probe stayed in the log of sent packets, and the ledger left the log out.

The log and its lists of frames are charged, as are the log of received packets, candidate addresses, waiting copies, the peer's IDs and its certificate.
The thousand sessions that grew a process by 117 MiB grow it by 9, and most are closed. A server also forgets bare probes after 20 s. Otherwise each honest phone in an
outage would gather enough of them to be charged, and a large outage would fill the budget.

`unacknowledged_probes_are_charged` and `a_session_whose_peer_is_out_of_reach_stays_within_what_a_session_is_allowed` in `crates/homing-quic/src/tests/memory.rs` show it.
A session's charge takes a few more additions each time that it sends.
