# A clone that replaced a running backend's folder still takes over when the good backend restarts

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** a wrong mount and a restart.

The promise, P10: two different items of one ID never both get receipts. No receipt comes from a copy.

Steps: two backends serve a folder that has its own ledger. The second's path is turned to a snapshot, which it refuses. The first restarts.

Expected: the clone stays refused. Got: it serves, another photo gets the same delivery's receipt, and the real store is refused. In the control the second has the clone from its start.
a895c637 does not refuse the clone at all, so the case breaks there.

Cause: `has_moved` keeps `is_clone` from being set (`hold_device` in crates/homing-store/src/proof/joining.rs). The restarted good backend does set it, so it is the one that is shut out for good.

**Fix.** `has_moved` is gone. By [the rule](../proof-after-the-write.md#silence-is-no-proof), a refusal ends only when another backend serves the same folder, as all do after a disk is mounted anew.

**Cost.** If the others stop before they have followed it to a new device, the first to move needs a restart.

**Test.** The case of this name.

**Checked by** the independent test of the later fixes to the store. With the first backend made to give the receipt, the case is as strict as before, and fails if a refusal ends when the others stop.
The other order, which it used to meet by luck, is now `remounted-clone-takes-over-from-its-own-receipt`.
