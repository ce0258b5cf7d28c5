# `recover` deleted a confirmed photo from a backup whose equal files were joined

Status: fixed

**Found by** a model's test of [the fix for swapped backups](backup-during-a-deletion-swaps-drivers-photos.md), which brought it. No release had it.

**How it showed.** One photo showed two parcels, the backup was shrunk with `hardlink`, and the ledger's backup lay between the two receipts. `recover` deleted both names of the second, and exited with 0. Another photo then got its receipt. `import` skipped it, and exited with 0 too.

**Cause.** `tools/shared.rs` in homing-store took any file with two items' names for a swap, and deleted the name if another item's row had the digest. It acted on a doubt as on a proof.

**Fix.** Joined photos get their receipts if no swap could have made them. That takes two signs.
- Each item has both of its names. One copying passes `v1/` and `v2/` at different times, and the erased photo was gone before the new one came, so it finds three of the four at most.
- The file's time is within 4 s of the newest key's. A second copying into the same place can leave all four names, but on a file that is as old as the first photo. `hardlink` keeps the newest file.

Any other name that no row vouches for is set aside, and never deleted. Its name there keeps its key's ending, so each `recover` that finds it beside its twin prints where it belongs, and exits with 1. The operator copies it back if it is the right photo. `import` counts such a name as failed, so a move with `--final` does not end without it.

**What it cost.** A tool that keeps the oldest file leaves what a swap can leave, so those photos still need the operator, and their deliveries take another photo if the backends start first. A swapped photo's bytes stay in `v1/conflicts/` until the operator deletes them, where the repeated deletion used to leave none.

**Test.** `recover-deletes-deduplicated-photos`, `recover-hides-a-photo-that-it-doubts`, and the two tests of joined photos in homing-store's `tests/folder/backups.rs`.
