# A cancelled write left a hole in a phone's stream

**Found by** the listing of the promises. `docs/phones.md` said that a cancelled call loses nothing, while `ByteStream::write` "may have queued a part".

**How it showed.** A write of 16 MiB was cancelled, as a Kotlin timeout does. The app wrote three more bytes, and `finish` succeeded. The backend read 65,539 bytes and a clean end, and nobody could tell where the cut was.

**Cause.** The call owned the bytes that flow control had not yet taken, so they went with it.

**Fix.** A write sends all of its bytes or none. Once a part is queued, a task of the stream queues the rest, and keeps the turn to write until it has. Aborting or releasing the stream ends that task.

**What was not chosen.** Resetting the stream at a cancellation would be loud, but would still lose the bytes.

**Tests.** `a_write_that_is_cancelled_midway_goes_whole_and_before_the_next` fails without the fix. `a_cancelled_write_ends_with_its_streams_abort_or_release` guards the two ways to stop it. Both call the objects of Kotlin and Swift from Rust.

**Cost.** A stream keeps one cancelled write's bytes until they are queued. A write that does not fit at once costs a task.
