# A new part was called invalid during a split

**Found by** the independent test of the operator's tools.

**How it showed.** Half of the requests for its events got `invalid`.

**Cause.** A backend judged by its own old setting.

**Fix.** It says so only once the ledger has accepted that setting, and otherwise `unknown`. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `new-part-is-called-invalid-during-a-split`.
