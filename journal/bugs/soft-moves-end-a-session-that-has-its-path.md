# Over 20 moves in one silence end a session that still has its first path

Status: open

The independent test of the core found it, in six runs of six. The only balancer was paused, and a phone with no standby made 22 soft moves. Its session ended with `OutOfIds` 10 s later, against P3. With 16 moves it lived.

**Cause.** A move that has no ID ends the session after 10 s of silence, unless a [standby path has one](standby-session-ends-out-of-ids.md). The limit is for an old path that has died in silence, which looks the same.

**Fix.** None has been tried. The first path could count as a standby does, but a session whose old path is dead would then lose its typed error after 10 s, which the manual promises too.

**Test.** `a_session_with_no_id_left_outlasts_a_silence_on_its_first_path` shows it, and is marked as expected to fail.
