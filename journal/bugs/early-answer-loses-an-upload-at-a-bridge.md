# A bridge lost an HTTP/1.1 upload that its service had accepted early

Status: partly fixed

**Found by** a model's test of web clients. No release had it.

**How it showed.** A service answered `202` and read on. A client that kept its connection open sent the whole body and got the answer, but the service never got the body's end. Python's `http.client` lost 2 uploads of 6 in that way.

**Cause.** The bridge finished its stream only when hyper ended the body. Once the answer is complete, hyper goes from a body's last bytes straight to the next request, and later ends the body with an error. The same holds for a chunked body with trailers.

**Fix.** A body with a length is whole when that many bytes have come. A chunked body's trailers cannot be seen until hyper ends it, so the answer to a request that announces them says `Connection: close`, which makes hyper do that. It costs such a client a new connection.

**What failed.** The first fix closed after any early answer to a chunked upload. A model's test of it showed that curl then stops sending, and still succeeds, so that lost uploads which had arrived before.

**What stays.** Trailers that were not announced still cost the service the body's end. Some clients also give up an upload once they have a whole answer: curl by HTTP/1.0 or with `Expect: 100-continue`, and Node's `pipe`. The service then sees a cut.
Holding back the end of a successful answer until the upload has ended should cure all of these. It was not tried, and it would stall a client that waits for the whole answer before it sends more.

**Test.** `early-answer-loses-an-upload-at-a-bridge`, and the expected failure `early-answer-loses-an-upload-with-surprise-trailers`.
