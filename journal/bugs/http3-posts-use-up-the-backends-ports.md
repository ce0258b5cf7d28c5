# HTTP/3 requests with bodies use up the backend's ports, and then get 502

**Found by** the independent test of the fixes to the gateways.

Kind: outage. Takes: plain use, at some hundreds of POSTs a second for a backend. **a895c637 does not have it** (played once).

Promise: G8, and the rule of *budgets*. `http3/pool.rs::sweep` guards against just this for idle connections.

Steps: the case's namespace has 200 ports and `tcp_tw_reuse=0`, which is how the default acts off loopback. One client sends 600 small POSTs in turn to Node, which ends each response 10 ms after its last byte.

Expected 600 answers. Got 200, and then 400 times 502, with every port in TIME-WAIT.

It showed in 3 of 3 runs at 7fbf524d. The control, which sends GET: 0 of 2.

Cause: each request with a body takes a new connection, and `http3/exchange.rs::let_go` closes it in good order as soon as the response is whole, often before the service does.

With no delay in the handler, 1,000 POSTs left 552 ports waiting with Node, and 85 with gunicorn (`_time_wait.py.txt`). By arithmetic the default 28,232 ports last for 470 POSTs a second, or 850 with plain Node. That rate was not run. A named service left 2.

**Fix.** New connections [reuse the waiting ports](left-connection-cuts-an-upload-at-a-proxy.md).

**What failed.** At first the socket was closed with `TCP_LINGER2` at -1, so the kernel delivered every byte and the FIN, and then reset the connection. HAProxy drops what it holds at a reset.

**Test.** The case of this name, `kept-streams-posts-use-up-the-backends-ports` and `next-request-cuts-an-unread-upload`.
