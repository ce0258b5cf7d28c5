# Telling two networks apart when both give the same address

**The problem.** A socket that is bound to no network follows the default route. At a reported move, the client gave up such a path only if its source address had changed.
Two networks can give the same one, so the old ID then went out on the new network, and an observer could link them. The case `same-address-links-two-networks` showed it.

**The rule.** A path remembers the interface as well as the address, and is given up when either changes (`homing/src/client/network/exit.rs`).

| Option | Verdict |
|---|---|
| Give up every unbound path at every reported move | It is safe, but each `rebind()` on an unchanged network would stop data for a round trip. It is kept only where the system does not name the interface. |
| Look the source address up in the list of interfaces | It was not built. The list does not change if both links have the address all along, which `same-address-on-two-living-links-links-them` plays. |
| Ask the kernel for the route, by netlink | It was chosen. Both cases failed without it, and pass with it. |

**Cost.** Each call about networks, and each path's first port, makes two more sockets and one question to the kernel. That was not timed. `homing connect` has a fuller reader of netlink, which is not shared.

**What is left.** One interface that joins another network and gets the same address looks unchanged, unless the app reports the old path as lost.
Only Linux has run this. The branches for Android, and for systems that do not name the interface, have no test.
