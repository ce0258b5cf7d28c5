# A bridge drops a whole request if its client ends its side before the answer

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** A request that has arrived whole is passed on, even if its sender has gone.

**How it showed.** Clients sent a whole POST by HTTP/1.1, and half-closed, as `nc -N` does. The service saw none of ten on new connections, and they got no answer.

**Cause.** hyper's HTTP/1 server takes the end of its input for the end of the connection, and drops the request (homing-bridge's `web/client.rs`). That is usually still waiting for its session's handshake.

**What to try.** No fix has been made. Pass such a request on in a task of its own.

**Test.** `bridge-drops-a-whole-request-whose-sender-has-gone`, an expected failure.
