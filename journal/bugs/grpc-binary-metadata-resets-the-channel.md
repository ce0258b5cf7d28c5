# A gRPC call with binary metadata resets its connection to an `http://` service, with the other calls on it

**Found by** the independent test of the gateways.

**Kind:** broken promise. **It takes** plain use.

Promise: an `http://` service carries "HTTP/1, WebSocket, HTTP/2 and gRPC" (gateways.md).

Steps: a stock grpcio 1.51 client calls a stock grpcio service through `homing connect --service`, with the metadata `trace-bin`, while another call streams.

Expected both to succeed, as they do directly. Both got UNAVAILABLE. The backend logs "malformed or oversized HTTP/2 headers".

It showed in 3 of 3 runs. The control, with text metadata: 0 of 3.

Cause: `homing-gateway/src/rewrite/http2.rs:84` and the responses pass SETTINGS untouched, so two ends built on gRPC's C core agree on "true binary" metadata. Such a value begins with a NUL, which `h2`'s codec refuses (lines 78 and 93). With the service's option `grpc.http2.true_binary` at 0, the call succeeded (one try).

Elsewhere, untested: any other setting that the ends agree on, such as a header table of over 64 KiB (line 26).

**Fix.** The gateway follows the service's frames from their first byte, and in its SETTINGS turns that offer off and cuts the table to 65,535 bytes. To decode such values would have taken an HPACK of our own.

**Cost.** Binary metadata travels to the service in base64.

**Test.** The case of this name, and `a_service_offers_no_coding_of_headers_that_the_gateway_cannot_read`.
