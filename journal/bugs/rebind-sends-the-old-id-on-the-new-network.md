# `rebind()` sends the old ID on the new network

Status: fixed

The independent test of the transport found it. Wi-Fi took the default route, and the app called `rebind()` and wrote. The same ID came from both networks.

**Cause.** The old path carries data until the new one answers, and its socket had no address of its own, so the kernel routed it by Wi-Fi.

**Fix.** A path remembers the source address that the system chose for such a socket. At every call about networks, and on waking, a path whose source has changed is given up with its IDs. It costs a socket and a `connect` for each path at each such call. To pin the source address would hide the bug from the case, but Linux would still send the packet out by Wi-Fi.

A path now [remembers its interface too](../same-address-on-two-networks.md).

**What is left.** Until the app reports a change of route, the client cannot tell it from a rebinding. Only a path that is bound to its network is safe then.

**Test.** The case of this name.
