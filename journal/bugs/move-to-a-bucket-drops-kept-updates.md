# A move into a bucket dropped kept updates

**Found by** the independent test of the operator's tools.

**How it showed.** An update that was answered `kept` never reached its phone.

**Cause.** `import` did not read that table.

**Fix.** It takes them with `--final`, or into a store that has never served. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `move-to-a-bucket-drops-kept-updates`.
