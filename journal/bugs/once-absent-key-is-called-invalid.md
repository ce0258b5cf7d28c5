# A valid JWT under a published key is refused as invalid if any token named its `kid` before it was published, and the app stays logged out

**Found by** the independent test of logins.

**Kind:** wrong answer. **It takes** an ordinary fault.

Promise: a backend fetches the keys "within 5 s when a token names a new `kid`" (docs/courier.md). Code 3 is "for an invalid or revoked token" (docs/wire-formats.md).

Steps: Ann's token comes before its key is in the set, as when a cache lags behind a rotation, and is rightly refused. The key is then published. Eight seconds later Bob's app, which has no token source, starts with a token under it.

Expected Bob to wait for a fetch and get his receipt. His upload fails with "the driver's token is not valid", and so does one 6 s later. By then the same token works in another process.

It showed in 4 of 4 runs. The control, with no early token: 0 of 3.

Cause: a `kid` that one fetch lacked stays in `absent` with no age (`crates/homing-courier/src/jwt.rs:88,138`). Bob is judged by a fetch that began before his token came. The client then drops the token (`client/driver.rs:290`).

Elsewhere: untested: the early token needs no signature, so a stranger who can guess the next `kid` can cause this. So can a login service that goes back to an earlier key.

**Fix.** No record of absent keys is kept. Each such token [waits for a fetch](../tokens-that-cannot-be-judged.md).

**Tests.** The case of this name, and `a_key_is_not_called_unknown_by_a_stale_fetch`.

**Cost.** A wait of up to 5 s and one fetch.
