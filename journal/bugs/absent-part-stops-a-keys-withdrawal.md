# No key can be withdrawn while a later part of the ledger is away

Status: open

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** While a later part is away, only its own drivers' work waits.

**How it showed.** With the second part down, `homing keys withdraw-jwt-key` and `record-token-keys` exited with 2, and a thief's session stayed open.

**Cause.** The lists are in the first part alone. But `fleets_ledger` in homing-cli's `operator/signers.rs` compares every part with the store.

**What to try.** No fix has been made. Compare only the first part.

**Test.** `absent-part-stops-a-keys-withdrawal`, an expected failure.
