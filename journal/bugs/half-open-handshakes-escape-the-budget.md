# Half-open handshakes held 250 MiB on a worker that allows them 4

Status: fixed

The independent test of overload found it. The ledger forgave each handshake its first 24 KiB, and counted neither TLS's state nor the server's flight.

A handshake is charged for its buffers and logs, with 10 KiB and twice the peer's bytes for TLS. A server drops TLS's state on completion. The same flood grows the process by 11 MiB.

Charging alone would let the handshakes of a rush evict each other before any had finished. So a worker admits only as many as fit in three quarters of the strangers' part, and asks
for a Retry from half of that. So few places would be cheap to hold, so a proven client that finds none displaces handshakes that are 2 s old, or some of the address that holds most.

The independent test of that fix found two ways in which honest handshakes then lost their places. On paths slower than 2 s they displaced each other, so a handshake also gets
two round trips, as its Retry timed them. And long hellos overfilled the part, whose oldest members were then evicted, so handshakes that are larger than a place go first.
`handshakes_over_slow_paths_are_not_displaced_before_they_could_finish` and `long_hellos_are_evicted_before_an_ordinary_handshake_that_is_older` show those.
A further test showed that a peer could then keep its places by answering late, so at most 2.5 s is believed (`handshakes_that_answered_their_retries_late_still_give_way`).

`handshakes_are_charged_whether_their_hellos_are_short_long_or_unfinished` and the three tests of floods in `crates/homing-quic/src/tests/memory.rs` show it.

That left a worker 153 handshakes for each 32 MiB, where it ran 4,096 with any budget, and [slowed a rush](slow-rush-never-connects.md) until they could borrow free memory.
