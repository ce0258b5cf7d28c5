# A good JWT is called invalid just after its key is published

**Found by** the independent test of the fix for tokens.

**How it shows.** A token names a key early, and the key is published just after a fetch. Another driver's token under it is then refused. So is the first token under a new key that reuses a `kid`. The fix's author had named both, and a895c637 has both.

**Cause.** Each token is judged by a fetch that began before it came.

**Fix.** A token that no key fits is judged by a fetch that began after it came, and [its hello waits for that](../tokens-that-cannot-be-judged.md). One that no key could mend, as with a wrong issuer under a good signature, is refused at once.

**What failed.** The first fix sent the phone away, and kept a record of its token. That refused it for 5 s after its key was published, and was slow [in an outage](replaced-keys-jwt-waits-out-a-key-outage.md) and [in a large fleet](large-fleet-is-slow-to-refuse-a-dead-jwt.md).
Its unit tests hid that, since they let each token come twice. They now demand the refusal on the first visit, after one fetch for all.

**Tests.** The case of this name, `key-that-reuses-a-kid-is-called-invalid` and `refused-jwt-stays-refused-once-its-key-is-published`.

**Cost.** A JWT with a wrong signature is refused up to 5 s and one fetch later than in a895c637.

**An independent reading.** The case no longer waits for a further fetch, but its key is still published just after one, and it still fails on a895c637. The unit tests ask for more than before, since no token may come twice.
Eight faults were planted in the verifier, such as trusting a fetch that was under way, and each of the six rewritten tests caught at least one. None got through. They do not reach the session's own limit, which [was too short](slow-fetches-outlast-a-dead-jwts-visit.md).
By the code, a program that sets the keys once and never fetches now refuses no wrong signature, and tells its phone to come again. Release a895c637 refused one under a known `kid`.
