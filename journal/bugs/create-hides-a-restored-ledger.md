# After a restore, `homing check` advises `create`, which hides the ledger's losses

**Found by** the independent test of the store's procedures.

**How it showed.** A site was rebuilt on new disks from the manual's backup: PostgreSQL first, and the store later. `homing check` said that the store is a copy, and to run `homing photos create`. That said to run `verify`. Both exited with 0, and none named `recover`.
Another photo then got a second receipt for a confirmed item, and a follower of `homing.photos` skipped a new event, since its number was given again in the same epoch.
The operator followed the errors' remedies, and not step 3 of the restore. Unlike in the known issue, the store had not gone back, and its marks were ahead of the ledger.

**It breaks** P10 and E5, and the rule of `docs/ledger.md` that a ledger behind the store's marks is closed until `recover`.

**Cause.** `label::judge` answers `Copy` before any mark is read. `create` then takes `Need::Label`, and the new label makes the old marks count for nothing.
In a folder, `verify` rescues plain photos by their links. It only calls a named item `unclaimed`, and by the code so it does any photo of a bucket.

**Fix.** Before `create` labels a store anew, it compares every part of the ledger with the old label's marks. If one is behind, it refuses, and names `recover`.

**Test.** The case `create-hides-a-restored-ledger`. In its control, the operator runs `recover`.
