# An old backup brings a forgotten photo back from its spare copy

Status: partly fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** What either store has erased stays erased, so an old backup brings nothing back.

**How it showed.** A crash left a spare copy of a photo, a backup took it, and `verify` cleared it. An hour later its driver was erased with `--forget`. `import` of the backup then served the photo again, and so did `recover`. The ledger had never gone back.

**Cause.** A spare's bar is deleted after 240 ages (homing-ledger's `rules/bars.rs`). `--forget` bars the photo's content for that reason, but `candidates` consults that bar only for a plain name, and `prepare` only for another store's receipts. So the spare looks like the sole write of a lost receipt.

**Fix.** `--forget` records its time beside the content's bar. `recover`, `import` and `verify` take a write of those bytes for erased if its key is older. A photo that was sent again has a later key.
A deletion that is repeated after a recovery records its `--before`. Its own time would be later than a photo that was sent again meanwhile.
`import` carries that time with the bar. At first it did not, and a later test of the fix brought the photo back after a move into a bucket.

**What is left.** Earlier releases recorded no time, so the spare of a photo that they forgot still comes back. Taking any old write of those bytes for erased [lost a confirmed photo](salvage-drops-a-photo-that-was-sent-again.md), and was undone. `spare-revives-a-photo-that-the-last-release-forgot` is the expected failure.

**What it cost.** One more row for each forgotten photo. `verify` reads each write that has no receipt.

**Test.** `old-backup-revives-a-forgotten-photo-from-its-spare`, which advances the ledger's age by a statement, in place of the hour. `a_forgotten_photo_that_is_sent_again_gets_its_lost_receipt_back` guards the other side, and `move-revives-a-forgotten-spare` the move.
