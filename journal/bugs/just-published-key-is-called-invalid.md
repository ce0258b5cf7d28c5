# A good JWT is called invalid just after its key is published

**Found by** the independent test of the fix for tokens.

**How it shows.** A token names a key early, and the key is published just after a fetch. Another driver's token under it is then refused. So is the first token under a new key that reuses a `kid`. The fix's author had named both, and a895c637 has both.

**Cause.** Each token is judged by a fetch that began before it came.

**Not fixed.** No fix was tried. Telling each token to come again until a later fetch needs a record of each, and would delay every refusal under a withdrawn key.

**Tests.** The expected failures of this name and `key-that-reuses-a-kid-is-called-invalid`.
