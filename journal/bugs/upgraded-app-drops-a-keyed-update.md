# After an app's upgrade, a keyed update is answered `read` and never shown, if an earlier plain one had its sequence

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** an upgrade, and sequences that are counted for each key.

The promise: `read` means that the app has confirmed it. Released folders open whole. docs/away.md makes two tries one update only "if its body is the same".

Steps: an app of a895c637 reads the plain update 1, `eta`. It is upgraded. Update 1 of the key `route` comes, with another body.

Expected: it is shown. Got: `read`, and nothing is shown. In the control the app was new all along. **A regression:** a895c637 shows it.

Cause: the released log has no digests, and `Memory::recall` (crates/homing-courier/src/protocol/phone/memory.rs) took a missing digest for an equal one. Each of the last 1,024 plain updates so swallowed a kept one.

**Fix.** A missing digest differs from every digest, so an update from before the upgrade is known by its ID alone.

**Cost.** If such an update is retried in another order, it is shown again, as in a895c637.

**Test.** `faults/run upgraded-app-drops-a-keyed-update`, and `an_update_with_no_digest_is_known_by_its_id_alone` in homing-courier.
