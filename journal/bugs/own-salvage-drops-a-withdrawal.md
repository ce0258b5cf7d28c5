# The salvage of a fleet's own folder dropped withdrawals of JWT keys

Status: fixed

**Found by** a model's test of [the fix for imports](given-up-move-brings-back-a-withdrawal.md).

**How it showed.** A key was withdrawn after the ledger's backup. That backup was restored, and the damaged folder was imported. Its receipts and revocations came, but the withdrawn key was served.

**Cause.** `rest_of_ledger` in homing-store's `tools/import.rs` took nothing but bars and use from a ledger with the store's own ID. The earlier fix's case restored with no backup, so its ledger had a new ID.

**Fix.** Such an import takes the later word on each key too. An old backup therefore cannot undo a later command. It cost nothing.

**Test.** `own-salvage-drops-a-withdrawal`.
