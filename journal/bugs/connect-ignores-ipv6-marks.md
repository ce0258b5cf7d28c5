# Over IPv6, `homing connect` ignores a route that a firewall's mark chooses

Status: fixed

It was found by the test of other routing rules. With a rule `fwmark 7` and an nftables chain that marks the fleet's UDP, packets kept to the main table's link.

**Cause.** An IPv6 socket is bound to its route's device, so that it cannot carry an old connection ID onto a new network. The kernel keeps that binding when it reroutes a marked packet.

**Fix.** While any IPv6 rule names a mark, the socket is held to its interface by `IPV6_UNICAST_IF`, as an IPv4 one always is. The kernel then reroutes it by the mark.
Whether such a rule exists is part of the route, so adding one starts a path with a fresh ID.

**A second fault of the same binding.** Where a rule on the source address chose another link, answers came by the address's own link, and the bound socket never got them. The case had passed on the unanswered
copies alone, and failed once those had a budget. Such a route's socket now has only its address, which that rule itself keeps to the route.

**Why not always.** That option holds a socket to its interface only while it has no source address. So when the interface gains a preferred address, the old ID is sent from it
until the next check of routes, 50 ms at most, which looks like a NAT's rebinding. Joining another network takes longer than that, and the path is dropped first. Machines without such rules keep the strict binding.

**What was rejected.** A socket with a source and no interface follows the default route onto a new network with its old ID. Asking the kernel for the marked route needs the mark, which the firewall gives only to a real packet.

**Test.** `faults/run connect-ignores-ipv6-rules`.
