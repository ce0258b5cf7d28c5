# A whole request is cut short when its sender goes

Status: fixed

The independent test of the connectors found it. A POST of 150,000 bytes had reached the backend when `homing connect` stopped. The busy service read 96,442 bytes and a reset.

**Cause.** Only a finished stream counted as whole, and HTTP clients do not finish theirs.

**Fix.** What has arrived for an `http://` service waits for it as a whole stream does, and not for the one second of [other failures](early-answer-is-lost-in-a-reset.md). If that completes a request's body, the service gets an end in place of the reset.

**Cost.** The gateway cannot tell a whole request before the service has read it. So a cancelled upload to a hung service is held for up to 180 s, unless its driver is short of streams or the worker of memory.

At first, any close with an error by the backend still dropped the request, as at a token's expiry. Only a revocation does that now, and it needs no rule in the relay.

**Tests.** The case of this name, `whole-request-waits-for-a-busy-service` and `whole-request-is-dropped-at-a-tokens-expiry`.
