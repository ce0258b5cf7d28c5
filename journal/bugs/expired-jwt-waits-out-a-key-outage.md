# While the key set cannot be fetched, a client that starts with an expired JWT under a retired key never asks for a fresh one, and gets no session

**Found by** the independent test of logins.

**Kind:** crash or hang. **It takes** an ordinary fault.

Promise: "If a fetch fails, the backend uses the last keys" (docs/courier.md). A session closes with code "4 for an expired" token (docs/wire-formats.md), and the token source is called "after a refusal" (`TokenSource`).

Steps: a backend has the current key, and the key set's URL then answers 503. `homing connect --service` starts with a token that expired yesterday, under a key that is no longer in the set. Its file at once gets a fresh token, which the backend accepts from another client.

Expected one refusal, and then a session under the fresh token. There is no session after 60 s.

It showed in 4 of 4 runs. The control, whose expired token is under the current key: 0 of 3.

Cause: an unknown `kid` gets `Busy` until a fetch succeeds (`crates/homing-courier/src/jwt.rs:82-88,135`), and the expiry is not looked at first. After `Busy` the client dials again with the same token, and never asks its source (`client/driver.rs:286`).

Elsewhere: untested: an unexpired token under a withdrawn key should wait in the same way.

**Fix.** A token that says it has expired is refused before its key is sought. The client does not ask its source after `Busy`, since an overloaded fleet would then flood the login service. For an unexpired token under an unknown key, [the backend asks](../tokens-that-cannot-be-judged.md).

**Tests.** The case of this name, and `a_key_is_not_called_unknown_by_a_stale_fetch`.

**Cost.** None.
