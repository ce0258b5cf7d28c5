# A log that names a request and lacks its last line end is refused, even with a key

**Found by** the independent test of the fix for *requests*.

It takes plain use, and a895c637 passes such a log. The body has the lines `12:00 GET /a HTTP/1.1` and `12:01 done`, with no line end after the second.

**Cause.** The colon of the time makes each later line a header, so the body ends within a request's header.

**Fix.** [The signature covers the whole head](lenient-servers.md), so with a key the search ends at a body's first line, unless that is a request's.

**Open.** With no key, such a log is still refused, as is one of bare request lines. To a server behind a proxy that has read six bytes of it, the same body takes the next client's identity, which is worse than a loud refusal.

**Why the refusal stays.** [The gateway cannot tell those runs apart](lenient-servers.md), so one of the two bugs must be the default. The old one let a driver act as another, unseen, and broke G4. This one fails one upload, says why in the log, and has two remedies: a blank line at the log's end, or a key.
The log of bare request lines is the same choice. A server that reads the first line, and skips lines that are no headers, runs its last request with the next client's headers.
To pass such a body changed was rejected, since an added line end is wrong data. To pass it in chunks does nothing, since nginx joins them.

**Tests.** The case of this name. `log-of-requests-is-refused-without-a-key` is an expected failure.

**An independent reading.** The argument holds for the log that lacks its last line end. For bare request lines it is weaker, since the refusal guards only a server that skips lines and reads whole ones. One that stops within a line is misled by logs that pass.
