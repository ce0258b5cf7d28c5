# `homing connect` bypasses a VPN that bars IPv6

**Found by** the independent test of the core.

**How it showed.** A session ran over IPv6 on a NAT64 network. A VPN took all of IPv4 and made IPv6 unreachable, and the session went on by cellular.

**Cause.** An earlier route was compared only with the system's route to the same address, and passed if there was none.

**Fix.** If there is none, it is compared with the routes to the fleet's other addresses.

**Cost.** None is known. A fleet that has addresses of only the barred family is not routed into the VPN, so its earlier route is still used.

**Test.** The case of this name.
