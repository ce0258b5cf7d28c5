# Over IPv6, `homing connect` ignores a route that a firewall's mark chooses

Status: open

It was found by the test of other routing rules. With a rule `fwmark 7` and an nftables chain that marks the fleet's UDP, packets kept to the main table's link.

**Cause.** An IPv6 socket is bound to its route's device, so that it cannot carry an old connection ID onto a new network. The kernel keeps that binding when it reroutes a marked packet.

**What was rejected.** `IPV6_UNICAST_IF` holds a socket to its interface only while it has no source address. A laptop that changed networks on one interface would then send its old ID from the new one.

**Test.** `faults/run connect-ignores-ipv6-rules` shows it.
