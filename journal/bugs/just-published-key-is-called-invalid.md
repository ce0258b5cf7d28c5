# A good JWT is called invalid just after its key is published

**Found by** the independent test of the fix for tokens.

**How it shows.** A token names a key early, and the key is published just after a fetch. Another driver's token under it is then refused. So is the first token under a new key that reuses a `kid`. The fix's author had named both, and a895c637 has both.

**Cause.** Each token is judged by a fetch that began before it came.

**Fix.** The record of what was sought is by token, and no longer by `kid`. A token whose signature fits no key is told to come again until a fetch has begun after it came. One that no key could mend, as with a wrong issuer under a good signature, is refused at once.
All the tokens of a `kid` that the backend has seen leave the set count as one, or a withdrawal would make every phone wait for a fetch of its own.

**What is left.** A token that was rightly refused is refused again for up to 5 s after its key is published. So are those of a withdrawn `kid` that is brought back.

**Tests.** The case of this name, and `key-that-reuses-a-kid-is-called-invalid`.

**Cost.** A JWT with a wrong signature is refused only once its phone returns to a backend that has fetched since, which takes longer in a large fleet. A backend records up to 16,384 such tokens for each fetch.

**An independent reading.** Both changed tests still demand every refusal, but no longer that it comes without a fetch for each token. That hid two regressions, [in an outage](replaced-keys-jwt-waits-out-a-key-outage.md) and [in a large fleet](large-fleet-is-slow-to-refuse-a-dead-jwt.md).
