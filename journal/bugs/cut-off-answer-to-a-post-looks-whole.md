# Half of Jetty's answer to a POST arrives as a whole 200

**Found by** the independent test of the fixes to the gateways.

Kind: wrong answer. Takes: a handler that throws midway. **a895c637 does not have it** (played once).

Promise: G7, "a cut-off transfer never looks whole", G8, and the rule of *relays*.

Steps: Jetty 9.4 (Debian's `libjetty9-java`, which the script needs, with a JDK) streams four stops, and throws after two. The client posts `van=7`, by a named service (curl) and by HTTP/3 (aioquic).

Expected an error, as curl gets straight from Jetty. Both ways give 200 and `stop 1;stop 2;` with a clean end.

It showed in 3 of 3 runs at 7fbf524d. The control, a POST with no body: 0 of 2.

Cause: `rewrite/http1.rs::write_head` and `http3/head.rs::finish` add `Connection: close`. Jetty then frames its response by the close in place of chunks, so an abort is a FIN like any other.

Elsewhere, untested: a service that is killed midway, and other servers that do the same.

**Fix.** The service is no longer told to close. The gateway ends the connection itself, once the body is taken and the answer is whole. [The design](../no-request-follows-a-body.md) has the options and the cost.

**Test.** The case of this name.
