# A handshake that had acknowledged bytes could be given up

Status: fixed

The independent test of the transport suspected it by reading, and that of the clients and connectors showed it on real processes.
If HANDSHAKE_DONE was lost, the client took and
acknowledged stream data, and a move then ended the handshake. A confirmation and a close in one packet also counted as a failed dial.

Homing's servers send stream data only after the handshake, so such data confirms it. Early data from another server is dropped unacknowledged,
and is sent again. That costs a retransmission with a server that speaks before the handshake's end. A confirmed handshake always becomes a session.

`a_handshake_that_has_taken_a_streams_bytes_becomes_a_session` in `crates/homing-quic/src/dialer/tests.rs` shows it.
