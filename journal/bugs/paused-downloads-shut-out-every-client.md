# Paused downloads shut every new client out of a gateway's worker

Status: fixed

The independent test of the gateways found it. About 150 clients paused three downloads each on a worker of 32 MiB. Every new client's request was then refused for as long as they stayed, and the worker was ready.
Release 0.2 served the new client, by closing sessions.

**Cause.** Two sixteenths past full every client was refused, and sessions were closed only at three. The refusals stopped all growth between the two, and nothing freed memory.

**Fix.** Clients that hold under a 256th of the budget are refused for only 5 s (`homing-quic/src/listener/memory.rs`). They then go on until the worker is back within a sixteenth past full.
If they take it to three sixteenths, the largest holders are closed, as before. The 5 s let a burst drain without that.

**Rejected.** Closing the largest holders after some seconds would end slow streams even when nobody needs their room.

**Cost.** Paused or slow clients can lose sessions to small ones. Small clients can be refused for 5 s each time that the worker fills anew.

**Test.** `clients_that_never_let_go_shut_a_small_one_out_only_briefly`, in `homing-quic/src/tests/holds.rs`.
