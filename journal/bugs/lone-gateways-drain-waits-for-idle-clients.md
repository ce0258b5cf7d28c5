# A lone server's drain waits its whole grace for a gateway's idle clients

**Found by** the independent reading of changed tests. a895c637 did not have it.

**Cause.** [A lone drain stopped closing idle sessions](drain-closes-a-held-session-at-once.md), since a handler may be between two streams. `TcpGateway` never is, but had no way to say so.
The gateways' test rig closed those sessions itself, which hid that.

**Fix.** The gateway says that it owes nothing between streams, and a lone drain closes its idle sessions again. The rig is as it was. To close them in the gateway would also have cut, in a fleet, a stream that was on its way.

**Test.** The tests of `endings.rs`, each of which ends with a drain.
