# A connection that closed during its TLS handshake hung the client

Status: fixed

An independent test killed both bridges behind HAProxy for 3 s. The phone never dialled again, sent no UDP either, and used a whole core.

**Cause.** A load balancer with no server accepts a connection and closes it. The client's handshake took the end of the stream for a read of no bytes, and read again without ever yielding. The simulator's phones have no real TLS to a bridge, and no fault case took every bridge away.

**Fix.** The end of the stream is an error wherever TLS records are read.

**Test.** `faults/run a-session-outlasts-the-loss-of-every-bridge`.
