# A backend with no `[dispatch]` table admits revoked drivers

Status: open

It was found while mending [the order of revocations](../order-of-revocations.md).

**Cause.** Only a backend's dispatch reads the revocations in the store, and such a backend runs none.

**A fix to try.** Have every backend read them.

**Test.** `faults/run no-dispatch-ignores-revocations` shows it.
