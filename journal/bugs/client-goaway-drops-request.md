# A request that the client's own GOAWAY overtook was acknowledged and never served

Status: fixed

The independent test of the clients and connectors found it. The gateway stopped accepting at a client's GOAWAY, which limits only pushes.

The gateway ignores it, and leaves the close to the client. `a_clients_goaway_leaves_no_request_unserved` in `crates/homing-gateway/tests/gateways/http3.rs` shows it.
