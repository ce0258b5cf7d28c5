# A client that finds its own way to the fleet

## The problem

The first release's client was given one address and one bare socket for each path. It could not make another port, so
it waited behind a dead balancer. It dialled an IPv4 address for ever on an IPv6-only network, never saw a name change,
spun on a socket that the system had shut down, and trusted an expired session after sleep. The six cases of
`crates/homing-gateway/e2e/paths.py` were run against that release: one broke its connection, and five had no echo when
they were stopped after 15 s.

## Where the fleet's address lives

Two places were considered, and only the second was built.

- **In the transport, one address for each path.** Every leg of a session would carry an address, and the dialer would
  need its own rule for trying the next one.
- **In the socket layer, one address for each port.** Sessions know one nominal address. The dialer already tries a new
  port whenever it hears nothing, so giving each new port the next address yields racing handshakes over all addresses,
  a move between families, and a session that follows its fleet to a new address. None of these has a timer of its own.

The address that last answered gets the first try on any new port or path. A session can move only within its own
fleet, a name may list several fleets, and a handover then waits for no lookup. A port that has no route gets no socket,
and its path starts afresh under a new connection ID as soon as a lookup brings an address that has one.

Lookups happen for a new path, after a failed round of handshakes, and at the second, fourth and eighth unanswered
port, and so on. One dead balancer therefore rarely sends its phones to their resolvers.

| Case, with real processes on one busy machine and no added delay | Next echo, with the first dialer | With the final dialer |
|---|---|---|
| The session's balancer is stopped, one of four; five rounds | 31 to 58 ms | 153 to 305 ms |
| A default route that leads nowhere | 7 ms at most, over 100 echoes | 3 ms |
| From IPv4 to NAT64 (tayga), by name; by IPv4 address | 42 ms; 4 ms, of which up to 50 ms is the wait for the next route check | 155 ms; 18 ms |
| The fleet's address changes and its name follows | 151 ms, on the same TCP connection | 170 ms |

## What went wrong on the way

- A test with a wrong certificate at the first of two addresses hung. The dialer took a new port only after silence,
  so a refused handshake asked the same address for ever. It now takes one after any failure.
- For the same reason a path's first port kept an address that the name had left. It is now closed when no session uses it.

## Smaller decisions

- **Sleep.** The clock is `CLOCK_BOOTTIME`, but tokio's timers stop in sleep, so a timer set before would ring late. The
  client compares the two clocks before it does anything else. The test enters a time namespace, so the kernel's own
  clocks jump. A timer that counts sleep would need code for each system, and `wake()` does its job.
- **Bare sockets** get siblings with the same address, interface and mark. Where the process may not set those, as with
  Android's marks, the path has one port: a sibling on the default route would put traffic on the wrong network.
- **`homing connect`** cannot stay on an old route by its source address alone, since Linux routes by destination. It
  asks netlink for the interface. IPv4 sockets use `IP_UNICAST_IF`, which unlike binding still takes answers from any
  interface. The old route is dropped once the new one answers, so that no traffic goes on bypassing a new VPN.
