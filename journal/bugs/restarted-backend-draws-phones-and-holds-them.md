# A backend without dispatch said ready and held its phones for 29 s

Status: fixed

The independent test of [the hold for revocations](no-dispatch-ignores-revocations.md) found it. The store hung for the whole fleet, and one backend was restarted. It said ready, drew every new phone, and confirmed no ping for 29 s.

**Cause.** Sessions waited for the first try at reading the revocations, however long it took, and readiness did not know of the wait.

**Fix.** The stock backend waits at most 5 s, since it admits drivers after a failed try anyway. Any backend without dispatch is unready while it holds its sessions, so a rolling restart waits for it.

**Test.** `a_hung_store_holds_the_sessions_of_a_backend_without_dispatch_for_five_seconds`.

**Cost.** Balancers do not know of the hold, so a phone that is placed there may wait up to 5 s. If a sound store takes longer than that, a revoked driver is admitted until it answers, though no photo is stored.
