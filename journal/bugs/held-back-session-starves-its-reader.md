# A held-back session starves the stream that its service is reading

Status: partly fixed

The independent test of [holding clients back](gateway-closes-sessions-for-memory.md) found it. A service read its connections in order, and 300 small uploads filled the worker while it read one of 20 MB.
That one got as little as a packet in 5 s, for minutes. Forwarding had ended at once before, by closing sessions, and HTTP/3 had always hung.

**Causes.** A reader runs only between bursts, so it had asked for just the first packet of each, and the rest were refused. A refused packet drew no answer, so the client backed off for ever longer.
And a client repeats its stalled uploads' refused packets in turn with the wanted ones.

**Fix.**

1. The four streams of a session that have been read most since it was held back take 32 KiB ahead of their readers, in any order. That ends a sixteenth of the budget later, so it closes no session.
2. A refusal has the client pinged, at most every 20 ms. Its answer is acknowledged, which shows it what was lost (`homing-quic/src/connection/intake.rs`).
3. A stream whose packets are refused is reset after standing still for 10 s, if the service has meanwhile had nothing left to take of another upload in the session (`Tab::starves_another`).

**What is left.** An upload that is alone in its session now moves steadily. One that shared its session with 90 unread uploads, 40 ms away, still crawled for 40 to 60 s before it went on, and for over 70 s with stock TCP buffers.
Those uploads share its few packets, and each is reset only after it has filled its socket and stood still. Resetting them sooner once a session has starved for 10 s is untried. No case in `faults/` shows this.

**Tried.** The first two alone left a session with 90 stalled uploads at a few packets a second. A window for every waiting reader was rejected: in a burst every reader waits until its socket is full, and each would then keep 32 KiB.

**Cost.** A held-back upload moves 32 KiB in a round trip, and first waits for the stalled uploads of its session to be reset. A held-back session exchanges a few packets every 20 ms, where it fell silent.

**Tests.** In `homing-quic/src/tests/overload.rs`: `a_held_back_stream_takes_whole_bursts_while_its_reader_keeps_up`, `a_held_back_stream_goes_on_as_soon_as_its_reader_does` and
`a_waiting_reader_gets_its_bytes_though_its_session_is_held_back_and_sends_unwanted_ones`. On sockets: `a_stalled_upload_soon_gives_way_if_its_refused_packets_starve_a_reader`.
