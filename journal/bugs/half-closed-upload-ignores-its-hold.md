# A half-closed upload ignored its hold, and stopped its whole session

Status: fixed

The independent test of [holds](held-back-session-starves-its-reader.md) found it. On a full worker, an upload that its service had half-closed sent its last bytes, which were refused.
Another upload of that session then stood still for 175 s, until the first was reset. No release has it.

**Cause.** Homing's client ignored a hold once it had sent everything and the server had ended its half, since the server might have forgotten the stream and would then never lift the hold.
But sent bytes may have been refused, and the client repeated them for ever.

**Fix.** The client always obeys. A server that has lowered a stream's limit lifts it when it wants no more, and keeps the stream until that frame is acknowledged (`homing-quic/src/streams/holds.rs`).

**Cost.** A stream that was ever held takes one more frame, and may count against the client's limit of streams for one more round trip.

**Tests.** In `homing-quic/src/tests/holds.rs`: `an_upload_keeps_its_pace_beside_ended_ones_that_the_server_has_half_closed` and `a_held_stream_ends_though_its_client_missed_that_it_arrived_whole`.
