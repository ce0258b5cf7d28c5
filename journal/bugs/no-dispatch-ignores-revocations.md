# A backend with no `[dispatch]` table admitted revoked drivers

Status: fixed

It was found while mending [the order of revocations](../order-of-revocations.md).

**Cause.** Only a backend's dispatch read the revocations in the store, and such a backend runs none.

**Fix.** It reads them every 5 s. Until the first reading, a whole photo waits for the next try at one, and is refused for now if that fails. The stock backend does nothing else for a driver without dispatch,
so its sessions go on while the store is away. A program that observes the courier serves no session until then.

**Tests.** `faults/run no-dispatch-ignores-revocations` and `a_photo_is_not_stored_before_the_revocations_have_been_read`.

**Cost.** Each such backend lists the revocations every 5 s.
