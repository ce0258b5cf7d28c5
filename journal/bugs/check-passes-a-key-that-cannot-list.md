# `homing check` passes a bucket's key that cannot list marks

Status: open

The independent test of the operator's tools found it. With a MinIO key that may list only `v1/checks/`, no photo gets a receipt, and `HomingPhotosFail` cannot fire.

**Cause.** `check` lists neither marks nor claims, and a photo that is refused because the revocations cannot be read is not counted as `failed`.

**Fix.** `check` should list both and delete an absent claim. A draft of that passed the script once.

**No case shows it.**
