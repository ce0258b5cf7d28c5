# A bridge lost an HTTP/1.1 upload that its service had accepted early

Status: fixed

**Found by** a model's test of web clients. No release had it.

**How it showed.** A service answered `202` and read on. A client that kept its connection open sent the whole body and got the answer, but the service never got the body's end. Python's `http.client` lost 2 uploads of 6 in that way.

**Cause.** The bridge finished its stream only when hyper ended the body. Once the answer is complete, hyper goes from a body's last bytes straight to the next request, and later ends the body with an error. The same holds for a chunked body with trailers.

**Fix.** A body with a length is whole when that many bytes have come. A chunked body's trailers cannot be seen until hyper ends it, so an answer that overtakes such a body says `Connection: close`, which makes hyper do that.
Closing after every early answer would be one rule, but some clients then stop sending. It costs a new connection after an early answer to a chunked upload.

**Test.** `early-answer-loses-an-upload-at-a-bridge`, with all three framings.
