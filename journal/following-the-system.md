# A client follows the system's choice of network

## Android

The recipe asked for Wi-Fi and cellular by name. Under a VPN, binding to either fails, and there was no session in 25 s. A request's callback is
also not told when a network that it has replaced is lost, so dead networks kept both roles, and after two replacements nothing connected.

Mending only the recipe would have left every app that had copied it broken. So the library has a rule: a network that cannot be bound to gets no role,
and if none can, the default route is used. It asks at each report, at each wake, and when a bind fails. The new recipe also listens to every network, and reports the system's default.

Falling back on an unbound socket inside a network's own path was rejected. Events would name the wrong network, and the standby would be a twin of the active path.

Callbacks repeat themselves often, so a report that changes no role now does nothing. Before, it sent the session back to a Wi-Fi that it had just left.

## A network that comes up during a failing dial

With Wi-Fi swallowing UDP for 8 or 14 s, a new cellular network took 2.6 to 7.6 s to connect. Giving a new standby the next handshake left 0.8 to 3.0 s.
The rest was the address: a new path borrows another's while its own lookup runs, and had spent its turn on Wi-Fi's dead one. A path that has heard
nothing now starts afresh when its lookup lacks the address that it tried, and gets another turn. That gives 0.21 s.

## Names

An interface used the system's resolver, which asks by the default route. On a dead Wi-Fi the name was never resolved. The client now also asks over the network's own sockets, and prefers that answer.

- On Linux it asks the nameservers of `resolv.conf`, and only where the system would: not for a name in `hosts`, and not past a resolver on the machine, which may encrypt.
- On Apple's systems it asks theirs for one interface. That code has been type-checked for iOS, and never linked or run.
- A whole resolver such as `hickory-resolver` was not tried, since the system's is still there for search domains, TCP and caching.

## `homing connect`

It asked the kernel for the route to an address, so it missed rules that name a protocol, a port or a source, and then tied its socket to the wrong link.
It now asks for its own flow, twice, as the kernel does. Connecting a real socket instead would pick a new port each time, and waver on a route that hashes ports.

A firewall's mark cannot be asked about. IPv4 packets are rerouted by it all the same. IPv6 ones [needed another kind of socket](bugs/connect-ignores-ipv6-marks.md).
