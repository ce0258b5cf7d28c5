# A reload missed connected clients of a gateway

**Found by** the independent test of the gateways.

**How it showed.** After `forward.to` changed, an open session's new connections went to the old service.

**Cause.** The session held a copy of the gateway.

**Fix.** Both gateways take the settings in force for each stream.

**Test.** The fault case `reload-misses-connected-gateway-clients`.

**Cost.** A look at the settings for each stream, and one more allocation for an HTTP/3 request.
