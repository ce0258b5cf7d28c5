# An idle forwarded connection stays open after its service's machine has vanished, though the client asked for TCP keep-alive

**Found by** the independent test of the gateways.

**Kind:** crash or hang. **It takes** an ordinary fault.

Promise: a fleet "can stand in front of your HTTP and TCP services" (gateways.md). No page gives a time. But the client's own keep-alive is answered by `homing connect`, so a client that relies on it, such as a database's driver or a subscriber, waits for ever.

Steps: open one connection straight to an echo service, and one through `homing connect`. Both set `SO_KEEPALIVE`, and the system's keep-alive times are 1 s. Then the service's machine drops every packet.

Expected both to fail. The direct one fails, and the forwarded one is still open 90 s later. The backend keeps its socket too.

It showed in every run. The control, which kills only the service's process, is quiet.

Cause: the backend's socket to the service has no keep-alive (`homing-gateway/src/relay/mod.rs:35`).

Elsewhere, untested: named services, the HTTP/3 gateway's pool, the local side of `homing connect`, a bridge's sockets, and the connections to NATS and the ledger.

**Fix.** Every socket of the gateways and of `homing connect` has TCP's keep-alive, after 30 s and then every 20 s.

**Cost.** An idle connection no longer outlives a cut of over three minutes between a backend and its service.

**Test.** The case of this name.
