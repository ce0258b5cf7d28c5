# Over 20 moves in one silence end a session that still has its first path

Status: fixed

The independent test of the core found it, in six runs of six. The only balancer was paused, and a phone with no standby made 22 soft moves. Its session ended with `OutOfIds` 10 s later, against P3. With 16 moves it lived.

**Cause.** A move that has no ID ends the session after 10 s of silence, unless a [standby path has one](standby-session-ends-out-of-ids.md). The limit is for an old path that has died in silence, which looks the same.

**Fix.** After 2 s without an answer, a session [keeps its last ID](../one-list-of-ways.md#the-last-ids) for a port on which a handshake is answered, and a move that waits for that ends nothing.

**Test.** `a_session_with_no_id_left_outlasts_a_silence_on_its_first_path`.

**What that left.** Moves that come 35 ms apart or less spend every ID before those 2 s have passed, and the session then ends after 10 s, even with a standby. `a_session_outlasts_a_silence_that_begins_with_a_burst_of_moves` is marked as expected to fail.

**Last fix.** The last ID is kept from the start of a silence, and the 10 s always count from a newer session ([the seeds](../failing-seeds.md)). That test passes.
