# A home for each session

[Regions of one fleet](regions-of-one-fleet.md) have replaced this.

## The problem

The client kept the fleet's addresses for each network, and took them in turn. That is right while every address leads to one fleet. With two regions, four cases showed a session
sent to the other one: by a lookup after a move, by a bridge, and by a standby's new port. A client cannot tell from a name which addresses share a fleet.

## The rule

The addresses at which an open session has been heard are its home (crates/homing/src/client/homes.rs).

- They have a turn on every path, whatever its lookup says. So do the other family's addresses that were listed with the first, where the lookup names no part of the home.
- The session's first port on a path goes there, as does its first after an answer. Later ports take every address in turn, since the home may be dead or its family broken.
- A standby keeps to the home while the session is answered elsewhere. If it has never been answered, it tries the other family too.
- A TCP port gives the home 2 s, which outlasts one lost SYN, [in a brief attempt too](bugs/lost-syn-takes-a-session-to-the-other-regions-bridge.md). An address that fails TLS is passed over.
  Bridges that were reached and brought nothing come last at the next try, since they may be cut off.

## Options not taken

- **Only the home.** A fleet with two addresses would lose its sessions with one of them, as would a move to a network whose IPv6 is broken.
- **Every second port to the home.** With two addresses, that is what the turns did already. A standby keeps its last port for 16 tries, so it was left on the wrong one half of the time.
- **A fleet that tells each session all of its addresses.** That alone would be exact. It needs a new setting and a new frame, and does nothing beside backends of a895c637.

## Costs

If a network cannot reach the home and names another address of the same fleet, a move there waits one round, about 130 ms, or [for its lookup](bugs/move-waits-on-the-last-networks-address.md) if that is slower. A private home is left behind
where the resolver gives only public addresses, which spares most split DNS that. A bridge behind a silent home is reached 2 s later.

## What is left

These came from reading, and `faults/run session_reaches_the_wrong_region` now [shows them](cases-for-the-open-bugs.md). A session whose region has only IPv4 cannot follow a move to a NAT64 network that names only the other region, nor a move in the other direction.
A proxy resolves the name itself, and may choose the other region. So may a session's first lookup of a bridges' own name that lists both.
Where UDP is blocked and the name lists both regions, a paused backend looks like a cut-off bridge, so its session may be taken to the other region's and end. So may a session whose own bridge fails TLS.

One rule was weighed for all of these: a newer session bears witness against a silent one only if it is answered at the silent one's home. It was not built, since it is half of a fix.
It would keep the session open, but would not bring it back, and a session whose region has died would wait out its idle timeout. Coming back takes three more things:

- A path has one bridge, which all sessions share, and an older session's silence does not count against it while a newer one is heard. The older one needs a bridge of its own.
- A proxy must be asked for the home's address, and then for the name if it refuses addresses.
- On a NAT64 network, the home's IPv6 address must be made from the network's prefix (RFC 7050).

## An independent reading

The change to `phone-returns-to-a-wifi-that-is-seconds-late` is sound: its limit and its times are the same, it still failed by 4 s with its bug open, and its control passed.
