# After a rollback and a restore, the next upgrade refuses the right store

Status: fixed

The independent test of restores found it, in two runs of two. Every backend stays `unproven`. `homing check` warns of it, and another `create` cures it.

**Cause.** A trail's name begins with the origin of its store. Release 0.2 goes on with the trail that it finds in the state directory, even in a restored copy, so its steps there name the old store.
They count only once an acceptance of the copy takes them in, and the `create` of that release writes only a plain number, which excuses no step that has an origin.
A run with that release's own binary, on a folder, left just these objects and was refused.

**Why it is not fixed.** The plain number names no store, and is copied with the rest. So the store is the same, object for object, as a half-made copy of a store that release 0.2 had accepted and used.
Taking that for an acceptance [gave false receipts](accepted-backup-serves-half-copied.md). The refusal loses nothing, and its message names the remedy.

Counting a plain number that is later than the store's label was weighed too, and not built. It would accept a half-made copy whenever the operator's clock was ahead, or `create` ran on the source while it was being copied.

**Test.** `faults/run upgrade-refuses-a-restored-store`, which is an expected failure.

**Since [the ledger](../receipts-by-ledger.md).** Steps are gone, and the migration takes a store in whatever state an earlier release left it. `upgrade-refuses-a-restored-store` passes.
