# A phone kept a replaced key's JWT for as long as the keys could not be fetched

**Found by** the tester of the fixes to tokens. It was never released.

**How it showed.** A backend saw its key replaced under the same `kid`, and then the keys' URL failed. A phone with a token of the old key was told to come again each time, so it never asked its source for the token that worked.

**Cause.** [Every wrong signature waited for a fetch](just-published-key-is-called-invalid.md), since it might be a new key's.

**Fix.** A backend remembers the last two keys that left the set. If one of those signed the token, and another key has taken its place, the token is refused at once, as in 0.3.0.

**What is left.** A backend that never had the old key cannot tell its token from one under a key that was published just before the outage. That phone waits until the outage ends or its token expires.

**Tests.** The case of this name, and `a_replaced_keys_token_is_refused_with_no_fetch_until_that_key_is_back`.

**Cost.** A bad token can cost two more signatures. If the replaced key is brought back, its tokens are refused until the next fetch, which the first of them asks for.
