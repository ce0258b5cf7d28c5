# `homing check` passed a bucket's key that cannot list marks

Status: fixed

The independent test of the operator's tools found it. With a MinIO key that may list only `v1/checks/`, no photo got a receipt, and `HomingPhotosFail` could not fire.

**Cause.** `check` listed neither marks nor claims, and a photo that was refused because the revocations could not be read was not counted as `failed`.

**Fix.** `check` tries reading, writing and listing under photos, claims and marks, and deletes an absent claim. Such a refusal counts as `failed`.

**Cost.** `check` makes six more requests. On a bucket that keeps versions, it leaves a delete marker under `v1/claims/`.

**Tests.** `a_key_that_may_not_list_an_area_or_use_marks_or_delete_claims_fails_the_trial` and `a_photo_that_is_refused_for_want_of_the_revocations_counts_as_failed`.
