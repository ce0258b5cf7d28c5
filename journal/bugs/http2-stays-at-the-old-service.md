# An HTTP/2 connection stays at a service's old address

**Found by** the independent test of the fixes to the gateways.

**How it showed.** After a reload had moved a named service, every request on an open HTTP/2 connection still went to the old one.

**Cause.** Only HTTP/1 can be given a new connection between two requests.

**Fix.** The gateway puts one GOAWAY between the service's frames, so the client makes its next request on a new stream.

**Cost.** The requests that are sent before the next answer still go to the old service. So do those of a client that ignores the GOAWAY, like any open TCP stream's bytes.

**Tests.** The case of this name, and `a_retired_http2_connection_says_so_once_and_never_within_a_block_of_headers`.
