# A folded header forged a certificate

**Found by** the independent test of the gateways.

**How it showed.** A service saw a `client-cert` that nobody had proved, beside the gateway's own headers.

**Cause.** The search wanted both colons on one line, and the next request completed the head that the body began.

**Fix.** No request follows a body. For a service behind a proxy, the search also takes a bare `client-cert:` and an unfinished head. [No request follows a body](../no-request-follows-a-body.md) has the cost, and the options that were set aside.

**Test.** The cases `folded-header-forges-a-certificate` and `bodies-forge-identities-behind-nginx`.
