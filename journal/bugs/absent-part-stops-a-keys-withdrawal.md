# No key can be withdrawn while a later part of the ledger is away

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** While a later part is away, only its own drivers' work waits.

**How it showed.** With the second part down, `homing keys withdraw-jwt-key` and `record-token-keys` exited with 2, and a thief's session stayed open.

**Cause.** The lists are in the first part alone. But `fleets_ledger` in homing-cli's `operator/signers.rs` compares every part with the store.

**Fix.** Both commands use `PhotoStore::expect_first_part`, which passes over a later part that is away, as a backend does. A first part that is restored, or is another store's, is still refused.

**Cost.** A later part that hangs still delays the command by the ledger's timeout.

**Test.** `absent-part-stops-a-keys-withdrawal`.
