# A balancer whose `backend_network` leaves out a backend drops its packets, or resets its sessions

Status: open

It was found by reading the code, and then shown on real processes. With IPv4 the balancer stayed ready and dropped the packets, and no session was reset in 30 s.
With IPv6, the only balancer restarted with a narrower network, and reset the living backend's sessions.

**Cause.** Nodes do not compare their networks. An IPv4 ID outside the range is taken for junk. An IPv6 ID holds only 32 bits of its worker's address, and the balancer takes the rest from its own network.
It then asks at the wrong address, hears nothing, and gives a verdict.

**Test.** `faults/run backend-outside-the-network` shows the reset, and `faults/run narrow-network-drops-a-backend` the drops.
