# A driver's sessions multiply its ration of signatures

**Found by** the independent test of the fix for budgets. [That fix](../budgets.md) had foreseen it.

**How it showed.** One driver's 600 sessions each sent eight wrongly signed JWTs at once. These named no key, so all of the login's 32 were tried. They took 8.6 s of the worker's time.

**Cause.** The ration is a session's, and it counts tokens and not signatures.

**Fix.** Keep the debt for each driver, and add to it for each key that is tried. A stolen token could then delay the true phone's renewal, but not end its session, since the newest is verified at the expiry.

**Open.** The case of this name shows it, as an expected failure.
