# A driver's sessions multiply its ration of signatures

**Found by** the independent test of the fix for budgets. [That fix](../budgets.md) had foreseen it.

**How it showed.** One driver's 600 sessions each sent eight wrongly signed JWTs at once. These named no key, so all of the login's 32 were tried. They took 8.6 s of the worker's time.

**Cause.** The ration is a session's, and it counts tokens and not signatures.

**Fix.** A token that does not extend its session also puts its driver in debt, and all of that driver's sessions on the backend owe it. The case's tokens now take 0.2 s. Useful tokens cost a driver nothing, so its honest sessions can all renew at once.

**Cost.** A stolen token can delay the true phone's renewal. It cannot end that session, since the newest token is verified at the expiry. So each session can still have one bad token tried as it ends, which costs less than its handshake did.

**Tests.** The case of this name, and `a_drivers_debt_holds_up_only_its_own_tokens_and_ends_no_session`.

**An independent reading.** The case's tokens have no expiry, so it missed [those that have one](unexpired-bad-renewals-escape-the-drivers-ration.md).
