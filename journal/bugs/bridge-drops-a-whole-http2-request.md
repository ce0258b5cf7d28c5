# A bridge drops a whole request whose HTTP/2 client has gone

Status: open

**Found by** a model's test of [the fix for HTTP/1](bridge-drops-a-whole-request-whose-sender-has-gone.md). No release had it.

**How it shows.** A client sends a whole POST and ends its side of the connection. The service got 0 of 30. The client has no answer, so nothing that was confirmed is lost.

**Cause.** By reading, hyper drops each exchange when an HTTP/2 connection ends, which cancels its request. No fix has been tried.

**Test.** The expected failure of this name.
