# A refused `create` stopped the fleet's receipts

**Found by** the independent test of the operator's tools.

**How it showed.** After a 403 at another endpoint, no backend gave a receipt.

**Cause.** It closed the ledger before its first write.

**Fix.** It tries a write first, and opens the ledger again if the label is unchanged. Any later error says that receipts have stopped. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `failed-create-stops-the-fleets-receipts`.
