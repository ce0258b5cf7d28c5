# A backend that alone lost the store or NATS never sent a stock client away

Status: fixed

The independent check of clients' records found it. The phone stayed, and its photos were refused, for as long as the fault lasted.

A client that cannot be asked to move was closed only with no stream open, and the courier keeps two. Emptying closes it 20 s after
every session has had its turn. That also cuts a stock client's gateway connections on that backend.

`an_impaired_backend_closes_a_busy_stock_clients_session_after_a_grace` in `crates/homing-fleet/tests/fleet/neighbours.rs` shows it.
