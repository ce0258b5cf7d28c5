# One driver's body gives another's signed request a body

**Found by** the independent test of the signature over a whole head.

**How it showed.** Python's own server, behind nginx with `keepalive`, read the start of Ann's body. The rest was Bob's request line, a `Content-Length` or `Transfer-Encoding`, and a colon.
Bob's `GET` then had her header and passed the manual's check. A service that reads that body would wait, or take the next request for it.

**Cause.** That server skips a header with no name, which hid Bob's own first line. The check allowed any unsigned length, because a proxy may put one in place of chunks.

**Fix.** A request with no body is signed as one of length 0.

**Left.** Such a body can still add the headers that proxies write, such as `via` and `x-forwarded-proto`. The manual says to trust none of them.
The check cannot tell a proxy's header from the same bytes in a body, and the gateway cannot sign what a proxy adds later. `unread-body-adds-a-proxys-header` is an expected failure.

**Test.** `rest-of-a-body-gives-a-signed-request-a-body`.
