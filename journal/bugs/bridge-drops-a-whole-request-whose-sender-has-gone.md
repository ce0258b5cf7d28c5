# A bridge drops a whole request if its client ends its side before the answer

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** A request that has arrived whole is passed on, even if its sender has gone.

**How it showed.** Clients sent a whole POST by HTTP/1.1, and half-closed, as `nc -N` does. The service saw none of ten on new connections, and they got no answer.

**Cause.** hyper's HTTP/1 server takes the end of its input for the end of the connection, and drops the request (homing-bridge's `web/client.rs`). That is usually still waiting for its session's handshake.

**Fix.** The connection shares its latest exchange with hyper. When hyper has given up, it runs that on until the request is sent whole or cut off, and the session then closes once the backend has it all.
A first try stopped the answer's stream too, and the service still saw none of 30, since the gateway takes that for a cancellation.

**Rejected.** With hyper's `half_close`, such a client would get its answer too. But one that has really gone would then hold a quiet event stream for ever.

**Cost.** One more allocation for each HTTP/1 request. A client that has gone keeps its place while its request waits for a backend, which is 10 s at most.

**Test.** `bridge-drops-a-whole-request-whose-sender-has-gone`.
