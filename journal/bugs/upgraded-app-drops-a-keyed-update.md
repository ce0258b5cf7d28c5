# After an app's upgrade, a keyed update is answered `read` and never shown, if an earlier plain one had its sequence

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** an upgrade, and sequences that are counted for each key.

The promise: `read` means that the app has confirmed it. Released folders open whole. docs/away.md makes two tries one update only "if its body is the same".

Steps: an app of a895c637 reads the plain update 1, `eta`. It is upgraded. Update 1 of the key `route` comes, with another body.

Expected: it is shown. Got: `read`, and nothing is shown. In the control the app was new all along. **A regression:** a895c637 shows it.

Cause: the released log has no digests, and `Memory::recall` (crates/homing-courier/src/protocol/phone/memory.rs) takes a missing digest for an equal one. Each of the last 1,024 plain updates so swallows a kept one.

Fix: take a missing digest for a different one, which at worst repeats an update as a895c637 did.

**Open.** It has no case yet.
