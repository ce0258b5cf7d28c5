# A superseded update is shown by its plain retry

The independent test of the phone's fixes found it. A route that had been answered `superseded` was retried without `Homing-Keep`, and was shown after its replacement.

**Cause.** A plain try was compared only with plain updates.

**Fix.** A backend that handled the keyed try gives the retry its key back. The first fix had the phone compare it with all of its sender's updates, which [lost plain ones](kept-update-swallows-an-offline-one.md).

[The ledger remembers it too](superseded-update-is-shown-after-a-restart.md).

**Test.** `faults/run superseded-update-is-shown-by-its-retry`.
