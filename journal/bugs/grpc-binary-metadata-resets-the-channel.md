# A gRPC call with binary metadata resets its connection to an `http://` service, with the other calls on it

**Found by** the independent test of the gateways.

**Kind:** broken promise. **It takes** plain use.

Promise: an `http://` service carries "HTTP/1, WebSocket, HTTP/2 and gRPC" (gateways.md).

Steps: a stock grpcio 1.51 client calls a stock grpcio service through `homing connect --service`, with the metadata `trace-bin`, while another call streams.

Expected both to succeed, as they do directly. Both got UNAVAILABLE. The backend logs "malformed or oversized HTTP/2 headers".

It showed in 3 of 3 runs. The control, with text metadata: 0 of 3.

Cause: `homing-gateway/src/rewrite/http2.rs:84` and the responses pass SETTINGS untouched, so two ends built on gRPC's C core agree on "true binary" metadata. Such a value begins with a NUL, which `h2`'s codec refuses (lines 78 and 93). With the service's option `grpc.http2.true_binary` at 0, the call succeeded (one try).

Elsewhere, untested: any other setting that the ends agree on, such as a header table of over 64 KiB (line 26).

Fix: remove that setting (0xfe03) from the service's SETTINGS, or rewrite such values in base64.

**Open.** The case `grpc-binary-metadata-resets-the-channel` shows it, as an expected failure.
