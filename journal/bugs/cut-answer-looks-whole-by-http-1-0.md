# A cut-off answer looked whole to an HTTP/1.0 client of a bridge

Status: fixed

**Found by** a model's test of web clients. No release had it.

**How it showed.** A service died in the middle of an answer with no length. `curl --http1.0` succeeded with half of the body. So did the client of an nginx that proxied to the bridge, since nginx speaks HTTP/1.0 by default.

**Cause.** HTTP/1.0 ends such an answer by closing, and the bridge closed in the same way after a failure. Only TLS's goodbye was missing, which those programs ignore.

**Fix.** While such an answer is under way, the socket is set to reset when it closes, and only an orderly end undoes that. So a bridge's crash resets it too. It costs two system calls for each such answer.

**What misled.** Python 3.11.7's `ssl` reports a reset as an end, so the first form of the test failed on the fixed bridge. It now uses curl.

**Test.** `cut-answer-looks-whole-by-http-1-0`.
