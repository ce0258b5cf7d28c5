# A held-back session starves the stream that its service is reading

Status: partly fixed

The independent test of [holding clients back](gateway-closes-sessions-for-memory.md) found it. A service read its connections in order, and 300 small uploads filled the worker while it read one of 20 MB.
That one got as little as a packet in 5 s, for minutes. Forwarding had ended at once before, by closing sessions, and HTTP/3 had always hung.

**Causes.** A reader runs only between bursts, so it had asked for just the first packet of each, and the rest were refused. A refused packet drew no answer, so the client backed off for ever longer.
And a client repeats its stalled uploads' refused packets in turn with the wanted ones.

**Fix.**

1. The four streams of a session that have been read most since it was held back take 32 KiB ahead of their readers, in any order. That ends a sixteenth of the budget later, so it closes no session.
2. A refusal has the client pinged, at most every 20 ms. Its answer is acknowledged, which shows it what was lost (`homing-quic/src/connection/intake.rs`).
3. A refusal holds every stream of the session a little ahead of its reader (`homing-quic/src/streams/holds.rs`). Homing's client is told so by a MAX_STREAM_DATA below its limit, and then sends nothing beyond that,
   not even what was lost. The RFC has other clients ignore such a frame, as release 0.2 does, so nothing is negotiated. Only the latest packet can lower a limit, and a later refusal repeats it.
4. A stream whose service has yet to take its earlier bytes is not among the four, since the kernel takes megabytes of an upload that nobody reads. Ranks fade, so an idle stream loses its own.

A client may think that bytes are lost which have arrived. So a whole stream is let go, and the server [keeps it until the client has heard that](half-closed-upload-ignores-its-hold.md).

**Measured.** An upload that shared its session with 90 unread ones, 40 ms away, moved at 680 kB a second from the start, with small or stock TCP buffers. It had crawled for 40 to 70 s. None of the 90 was reset.

**What is left.** A stock client's upload still crawls beside unread ones, as does one of release 0.2. Such a client has been granted more than the worker can hold, cannot be told to keep it back, and chooses for itself what to send.
The gateway can acknowledge those bytes only by keeping them, and can stop them only by resetting their stream, whose reader [may be only slow](steady-slow-readers-are-reset.md). So it must wait or discard.
It waits for 180 s, or until `http3.timeout`, and then resets the upload if a reader is waiting on the same session. With 90 unread uploads, a client of release 0.2 was still crawling after 250 s, as they were reset one by one. `faults/run stock-upload-crawls-beside-unread-ones` shows the crawl.

The only way round is never to grant more than is set aside. At 100 streams a session, that means a few hundred idle connections for each 32 MiB, or windows so small that every upload crawls on an empty worker.

**Tried.** The first two alone left a session with 90 stalled uploads at a few packets a second. Resetting those after 10 s ended the crawl in about a minute, and also reset uploads that were being read.
A window for every waiting reader was rejected: in a burst every reader waits until its socket is full, and each would then keep 32 KiB.

**Cost.** A held-back upload moves 32 KiB in a round trip. A stock client's held-back session exchanges a few packets every 20 ms, and its crawl lasts longer than it did with the early resets.

**Tests.** All of `homing-quic/src/tests/holds.rs`. In `overload.rs` beside it: `a_held_back_stream_takes_whole_bursts_while_its_reader_keeps_up`, `a_held_back_stream_goes_on_as_soon_as_its_reader_does` and
`a_waiting_reader_gets_its_bytes_though_its_session_is_held_back_and_sends_unwanted_ones`. On sockets: `a_stock_clients_upload_gives_way_after_three_minutes_if_it_holds_up_another`.
