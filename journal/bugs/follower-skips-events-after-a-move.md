# A follower skipped events after a move

**Found by** the independent test of the operator's tools.

**How it showed.** It missed as many new events as it had read before.

**Cause.** The new ledger numbered from 1 again, in the same epoch.

**Fix.** Events keep their numbers, and `import` also raises the epoch. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `follower-skips-events-after-a-move`.
