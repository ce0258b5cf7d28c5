# A phone kept a replaced key's JWT for as long as the keys could not be fetched

**Found by** the tester of the fixes to tokens. It was never released.

**How it showed.** A backend saw its key replaced under the same `kid`, and then the keys' URL failed. A phone with a token of the old key was told to come again each time, so it never asked its source for the token that worked.

**Cause.** [Every wrong signature waited for a fetch](just-published-key-is-called-invalid.md), since it might be a new key's.

**Fix.** A backend remembers the last two keys that left the set. While fetches fail, a token that one of those signed is refused at once, as in 0.3.0.
A backend that never had the old key cannot tell its token from one under a key that was published just before the outage. So it refuses neither, but [asks the phone for a fresh token](../tokens-that-cannot-be-judged.md).

**What is left.** An app with no token source hears nothing until the outage ends or its token expires. Refusing it, as 0.3.0 did, would log out the app in the other run, which is worse. The expected failure `app-with-no-source-waits-out-a-key-outage` shows it.

**Tests.** The case of this name, `unseen-keys-jwt-waits-out-a-key-outage`, `released-client-waits-out-a-key-outage` and `in_an_outage_no_token_waits_and_only_a_withdrawn_keys_is_refused`.

**Cost.** In an outage, a bad token can cost two more signatures, and its phone calls its source at each dial.
