# A bridge lost an HTTP/1.1 upload that its service had accepted early

Status: fixed

**Found by** a model's test of web clients. No release had it.

**How it showed.** A service answered `202` and read on. A client that kept its connection open sent the whole body and got the answer, but the service never got the body's end. Python's `http.client` lost 2 uploads of 6 in that way.

**Cause.** The bridge finished its stream only when hyper ended the body. Once the answer is complete, hyper goes from a body's last bytes straight to the next request, and later ends the body with an error. The same holds for a chunked body with trailers.

Some clients also give up an upload once they have a whole answer, as curl does by HTTP/1.0 or with `Expect: 100-continue`.

**Fix.** The end of a successful HTTP/1 answer waits for the end of its upload (`web/early.rs`). Its head and body leave at once, without their length, so that only the last chunk waits. A 204 has no body, so its head waits.
A client that sends nothing for 5 s may be waiting for the whole answer, and gets it. If an answer does end first, a chunked upload is its connection's last, which makes hyper end it. A body with a length is whole when that many bytes have come.

**Cost.** A client that waits for the whole answer before it sends the rest waits 5 s longer. An early answer loses its `Content-Length`. A client that pauses for 5 s and then gives up at the answer still cuts its upload, as it would with no bridge.

**What failed.** The first fix closed after any early answer to a chunked upload. A model's test of it showed that curl then stops sending, and still succeeds, so that lost uploads which had arrived before. The second closed only if trailers were announced, and lost the end of any others.

**Tests.** `early-answer-loses-an-upload-at-a-bridge`, and the three cases beside it.
