# A log that names a request and lacks its last line end is refused, even with a key

**Found by** the independent test of the fix for *requests*.

It takes plain use, and a895c637 passes such a log. The body has the lines `12:00 GET /a HTTP/1.1` and `12:01 done`, with no line end after the second.

**Cause.** The colon of the time makes each later line a header, so the body ends within a request's header.

**Open.** To a server that has read six bytes, this body is the attack of [signed-request-carries-anothers-headers](signed-request-carries-anothers-headers.md), which is worse than a loud refusal. End the last line, or compress the log.

**Test.** The case of this name, as an expected failure.
