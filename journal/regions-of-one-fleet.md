# Regions of one fleet

## The problem

Two regions were two fleets, each with its own secret. A session that reached the other one's address was dropped there, and its phone then ended it.
[A home for each session](a-home-for-each-session.md) kept sessions to their own addresses, and still left six cases open: a proxy, a bridges' name, NAT64, a pause, failed TLS and lost SYNs. A seventh made a move 10 s late.

## Options

- **More rules in the client.** It needed a bridge for each session, a proxy that takes addresses, and NAT64 forms of each home. Each closes one case.
- **A region in the ID.** The wrong region could name the right one, but has no way to it.
- **Zones as they were.** Five of the cases passed with no change of code. But a balancer leaves its zone at 2% over that zone's share, and evening moves sessions between zones, so a busy region would serve its phones from the far one all day.
- **One fleet with regions,** which was built.

## The rule

A node may name a region, which its heartbeats carry in a last field. A node that names none is near to all, so a fleet can be upgraded node by node.

- A balancer takes the best sort of worker in the fleet, as before, and of those only its region's if there are any.
- A backend is told its region's pool, for evening and packing. It keeps the whole fleet's too, since an impaired backend should send its phones to the other region.
- A bridge prefers its region's balancers. Its test of timeliness alone was not enough, because 80 ms is within the 100 ms that it allows.
- A worker's gauge ignores other regions' balancers. A balancer on a wildcard address no longer stands in for one of another region, whose public address it lacks.

The client's homes are gone, with the 2 s head start of a home's bridge. It keeps one address, where it was last heard, since a portal's resolver may give a wrong one.

## Results

All seven cases pass with 80 ms between the regions' nodes. This kernel has no netem, so a TUN device delays the packets.
No timer changed. On the virtual clock, a minute at 80 ms with 1% loss drew no doubt, a far owner survived a pause of 8 s, and its death was reported within P2's limits. On real processes that took 0.22 s.

## Costs

The regions share one secret, and need a private link and a balancer at a third site. A probe waits 100 ms for its answer, so a longer round trip needs other timers.
A region that is short of CPU and not of places sends nobody to the other. New apps are no longer protected from two fleets under one name.
