# A large answer loses its end if the service leaves the request's body unread

**Found by** the independent test of the fixes to the gateways.

Kind: a broken feature. Takes: plain use. **a895c637 does not have it** (played once).

Promise: G3, and "What works straight to a service works through Homing".

Steps: gunicorn (threads, `--keep-alive=75`) answers a POST of 20 kB with 12 MB, without reading the body. The app reads at about 6 MB/s.

Expected 12,000,000 bytes, as straight from gunicorn. The app gets 9.9 to 10.8 million and then a failure, at every try.

It showed in 3 of 3 runs at 7fbf524d. The control, with no body: 0 of 2.

Cause: `rewrite/http1.rs::write_head` adds `Connection: close`. So gunicorn closes once it has written, with the body unread, and its kernel resets the connection and drops what it had yet to send. On a kept connection it drains the body.

Elsewhere, untested: HTTP/3, and smaller answers on slower links.

**Fix.** The service is no longer told to close. The gateway ends the connection itself, once the body is taken and the answer is whole. [The design](../no-request-follows-a-body.md) has the options and the cost.

**Test.** The case of this name, and `unread-body-cuts-off-a-large-http3-answer`.
