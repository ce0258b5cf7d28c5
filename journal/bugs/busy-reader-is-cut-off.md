# A busy reader behind a forwarded connection gets part of a whole stream, and a clean end

Status: open

The independent test of the relay's second fix found it. An application behind `homing connect` sends 300 kB and closes. Its service is busy for 10 s,
writes heartbeats meanwhile and ignores their errors. It then reads 125 kB and an end of file.

The relay resets a socket that goes on writing to an end that has gone and takes nothing for 5 s, which drops what was queued for it. Its next write
takes the error, so its reads end cleanly. Release 0.2.0 and plain TCP lose the same bytes. Without that reset, a writer that never reads is not told
for 180 s, which `a_writer_that_never_reads_learns_that_the_other_end_has_gone` forbids. The fix that is left to try is to stop reading from such a
socket, so that its writes block and do not vanish.

No case shows it yet.
