# Quick moves onto working paths end the session with `OutOfIds`

Status: fixed

The independent test of the transport found it. Each move was confirmed by an echo. With no pause the 138th failed, and with 10 ms about the 300th.
Dense seeds of release 0.1 (158965, 620767) ran out in another way, by 24 moves onto paths that half answered; those seeds no longer draw the same
scenarios.

**Cause.** The server gives one ID each 20 ms after a burst of 128 (`homing-quic/src/ids/issued.rs`). A hard move with no spare ID ends the session at
once.

**Fix.** Each move that the server has validated earns four IDs beyond the rate, since it has cost the client a round trip. That ends at 1,024 blocks
held at once, which bounds a session's memory and is 32,000 IDs a second.

**Paths that half answer.** The simulator excuses `OutOfIds` only after more than 16 moves in a row whose own paths brought the phone nothing, and
that is right. Each path needs an ID that no other has seen, and only a packet that reaches the phone can bring more. So no finite pool outlasts every
series of paths that carry packets one way or none. One answered challenge refills the pool
(`paths_that_each_last_one_round_trip_keep_the_pool_from_running_dry`).

**Tests.** `faults/run many-moves-run-out-of-ids`, and `hundreds_of_working_moves_a_second_never_run_out_of_ids` in `homing-quic`.
