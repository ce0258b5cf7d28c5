# A cancelled write left a hole in a phone's stream

**Found by** the listing of the promises. `docs/phones.md` said that a cancelled call loses nothing, while `ByteStream::write` "may have queued a part".

**How it showed.** A write of 16 MiB was cancelled, as a Kotlin timeout does. The app wrote three more bytes, and `finish` succeeded. The backend read 65,539 bytes and a clean end, and nobody could tell where the cut was.

**Cause.** The call owned the bytes that flow control had not yet taken, so they went with it.

**Fix.** A write sends all of its bytes or none. Once a part is queued, a task of the stream queues the rest, and keeps the turn to write until it has. Aborting or releasing the stream ends that task.

**What was not chosen.** Resetting the stream at a cancellation would be loud, but would still lose the bytes.

**Tests.** `a_write_that_is_cancelled_midway_goes_whole_and_before_the_next` fails without the fix. `a_cancelled_write_ends_with_its_streams_abort_or_release` guards the two ways to stop it. Both call the objects of Kotlin and Swift from Rust.

**Cost.** A stream keeps one cancelled write's bytes until they are queued. A write that does not fit at once costs a task.

**An independent reading.** Three Kotlin coroutines wrote framed messages of up to 900 kB to one stream, under timeouts of 1 to 24 ms, on the default and the unconfined dispatchers. The library before the fix left a hole in 8 runs of 8, and this one in none of 12.
A release or an abort after a cancelled write reset the service's connection. The app cannot tell whether a cancelled write was sent, and about one in eight was, so it should not simply write the same bytes again.
