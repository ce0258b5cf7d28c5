# A ticket kept a client certificate alive after its issuer had expired

Status: fixed

The threat model listed it as a limit. TLS verifies no certificate on resumption, and each resumed session earned a new ticket. Only the client's own
certificate was checked again, and only by `homing backend`.

A server gives no ticket to a client that has proved a certificate, so its verifier judges every such session, in any program. A backend also refuses the tickets
that older ones gave out. Such a client pays for a full handshake, which takes no more round trips. Verifying the chain again after resumption was rejected,
because rustls does not give a server's verifier back, so the library could not do it for its users.

An open session also outlived its issuer, since the backend kept only the client's own certificate. It keeps the chain, and closes the session when the first of it expires.
A certificate that expired over a minute before is ignored, because the verifier cannot have used it. A root in `forward.client_ca` is trusted whatever its dates, as in a handshake.
The cost is the chain's memory, which is charged.

`neither_a_ticket_nor_an_open_session_outlives_the_issuer_of_a_client_certificate` in `crates/homing-cli/tests/binary/serving.rs` shows both.
