# `homing check` passes a bucket's key that cannot store photos, or cannot delete

Status: fixed

The independent test of the operator's tools found it. With a key that may not read or write under `v1/photos/`, `check` passed, every backend was ready, no photo got a receipt and no alert could fire.
With one that may not delete, a copy of every photo stayed under `v1/checks/`, and nothing was logged.

**Cause.** Every trial was made under `v1/checks/`, and ignored a failed deletion.

**Fix.** `homing check` reads an absent key under `v1/photos/` and `v1/claims/`, and copies an absent object there. A service judges rights first, so a refusal shows the lack and nothing is written.
It also fails if its trial cannot be deleted. A backend logs that at each trial and goes on, since no receipt rests on a deletion. The new alert `HomingPhotosFail` reports a store that keeps refusing photos, whatever the cause.

**Rejected.** Writing a real object among the photos. Other programs read that prefix, and a key may rightly be forbidden to delete there.
A backend does not try these rights itself, since its proof would then wait behind photos on a narrow link. So a restart without `homing check` still passes such a key, and the alert reports it.

**Test.** `a_key_that_may_not_read_or_write_photos_or_claims_fails_the_trial`, `a_trial_reports_a_key_that_may_not_delete_and_puts_nothing_among_the_photos` and `deploy/alerts.test.yml`.
