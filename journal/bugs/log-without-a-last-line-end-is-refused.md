# A log that names a request and lacks its last line end is refused, even with a key

**Found by** the independent test of the fix for *requests*.

It takes plain use, and a895c637 passes such a log. The body has the lines `12:00 GET /a HTTP/1.1` and `12:01 done`, with no line end after the second.

**Cause.** The colon of the time makes each later line a header, so the body ends within a request's header.

**Fix.** [The signature covers the whole head](lenient-servers.md), so with a key the search ends at a body's first line, unless that is a request's.

**Open.** With no key, such a log is still refused, as is one of bare request lines. To a server behind a proxy that has read six bytes of it, the same body takes the next client's identity, which is worse than a loud refusal.

**Tests.** The case of this name. `log-of-requests-is-refused-without-a-key` is an expected failure.
