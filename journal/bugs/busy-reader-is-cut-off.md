# A busy reader behind a forwarded connection gets part of a whole stream, and a clean end

Status: fixed

The independent test of the relay's second fix found it. An application behind `homing connect` sends 300 kB and closes. Its service is busy for 10 s,
writes heartbeats meanwhile and ignores their errors. It then reads 125 kB and an end of file.

**Cause.** The relay reset a socket that went on writing to an end that had gone and took nothing for 5 s, which dropped what was queued for it. Its next write
took the error, so its reads ended cleanly. Release 0.2.0 and plain TCP lose the same bytes.

**Fix.** A socket that is owed bytes is reset only by the one deadline of 180 s without taking any. So that its writes do not vanish all that time, the relay stops reading
once it has discarded 4 MiB since the socket last took something. Not reading at all would hang a service that writes as it reads.

**Cost.** A writer that never reads, and is owed more than its socket holds, learns of the close after 180 s and not 5. No relay can have both. Until it reads, a busy reader
does exactly what such a writer does, and TCP can fail a write only by a reset, which drops the queue. For the same reason, a reader that takes nothing for 180 s
gets one error, and reads a clean end if it ignores that.

**Tests.** `a_busy_reader_that_writes_to_an_end_that_has_gone_gets_all_that_it_is_owed` and `a_writer_to_an_end_that_has_gone_is_held_back_until_it_has_read` in
`crates/homing-gateway/tests/gateways/tcp.rs`. `a_writer_that_never_reads_learns_that_the_other_end_has_gone` demanded the loss, and runs on a still clock through the 180 s.
