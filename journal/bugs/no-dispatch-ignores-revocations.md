# A backend with no `[dispatch]` table admitted revoked drivers

Status: fixed

It was found while mending [the order of revocations](../order-of-revocations.md).

**Cause.** Only a backend's dispatch read the revocations in the store, and such a backend runs none.

**Fix.** It reads them every 5 s. Until the first reading, a whole photo waits for the next try at one, and is refused for now if that fails. Sessions wait for the first try too.
If that fails, the stock backend serves them, since it does nothing for a driver but store photos, and trouble with the store must hold up only those. A program that observes the courier serves no session until a try works.

We first held back only the photos. CI then saw a new backend confirm a revoked driver's ping 0.3 s after its start, with a sound store. A backend with dispatch has no such gap:
it shuts the courier before its server starts, and opens it only after it has enforced what it learnt. By reading, every backend had another: it wrote the welcome and then looked for a revocation,
so one that serves a session off its worker's thread could send that welcome. It now looks first, as `a_revoked_driver_is_refused_before_a_welcome_is_written` shows.

**Tests.** `faults/run no-dispatch-ignores-revocations`, `a_backend_without_dispatch_welcomes_nobody_while_it_first_reads_the_revocations` and `a_photo_is_not_stored_before_the_revocations_have_been_read`.

**Cost.** Each such backend lists the revocations every 5 s. One that starts while its store is in trouble holds its first sessions for 5 s, and is unready meanwhile. A load test that discards its photos holds none, since it may have no store.
