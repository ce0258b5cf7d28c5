# A stream's first request goes to a service that a reload has moved

**Found by** the independent test of the fix for *requests*.

An app connected, a reload moved the service, and the app's first request went to the old address. The manual says that an idle HTTP/1 stream follows. At a895c637 no stream did.

**Cause.** Only a connection known to be HTTP/1 was retired, and the version was learnt after that check.

**Fix.** The check looks at the client's first bytes itself.

**Open.** An HTTP/2 connection stays at the old address until either end closes it, and its requests are signed with the new address's key. The gateway could send its client a `GOAWAY`, which was not tried.

**Tests.** The case of this name, and `http2-stays-at-the-old-service` as an expected failure.
