# One driver adds headers to another's signed request and shortens its body, and the signature stays good

**Found by** the independent test of the fixes to the gateways.

Kind: security. Takes: a hostile driver, a key, and a server that leaves some body unread behind nginx with `keepalive`. a895c637 has no signing keys, so it cannot be played there.

Promise: the rule of *requests*, "No client's bytes can become part of another request", in the setup that the key is for. The four signed headers stay true, so G4 holds to the letter.

Steps: Ann posts `POST /pay HTTP/1.1`, `Content-Length: 8`, `X-Real-IP: 10.6.6.6`, `Homing-Role: boss` and `rest: ` to a path that is refused unread. Bob posts `amount=1000` to `/pay`. The service checks as the manual does.

Expected Bob's request or a bad signature. The service believes Bob sent `amount=1`, with Ann's two headers. She needs only to guess the next request's method and target.

It showed in 3 of 3 runs at 7fbf524d. The control, with an empty body: 0 of 2.

Cause: `signature.rs::sign` covers no framing and no other header, and a key turns off the search that would have refused this body.

**Fix.** [The signature covers the whole head](lenient-servers.md). A body that is one request's head, and breaks off within a header, is still refused, so that it does not spoil Bob's request.

**What failed.** The first fix only searched bodies, since a proxy changes some headers. That refused logs, missed two kinds of server, and tripled the cost of an upload.

**Test.** The case of this name. It demanded an answer to Ann's hostile body, and now lets that be refused. It also demands that Bob is served, which it did not.

**The independent reader's verdict.** The changed case is stricter, since it no longer passes when Bob's request is lost.
