# An HTTP/3 request with no length never reaches a service that speaks first

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** Bodies stream both ways.

**How it showed.** A client sent the head of a POST with no `content-length`, and waited for the service's greeting. After 30 s the service had seen no request, and the client had no answer, with `http3.timeout` at 5 s.

**Cause.** The gateway holds the head until the stream shows whether there is a body, so as to choose its framing (homing-gateway's `http3/exchange.rs`). That wait has no limit, and comes before any timeout begins.

**What to try.** No fix has been made. Wait only briefly, and then send the head with `transfer-encoding: chunked`.

**Test.** `http3-request-never-reaches-a-service-that-speaks-first`, an expected failure.
