# One driver can fill the store, which stops every driver's receipts

Status: open

The manual listed it as a limit, though it breaks a promise. P11 lets no peer use up what the others need.

**Cause.** There is no quota, and nothing deletes photos.

**Test.** `faults/run one-driver-fills-the-store` shows it.
