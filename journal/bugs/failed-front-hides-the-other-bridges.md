# A front whose bridge has died hides every other bridge

**Found by** the independent test of the fix for addresses.

**Kind:** regression, with a hang. **It takes** two addresses for bridges, and a death behind a front such as HAProxy, which still accepts and then closes.

**Promise.** A bridge's death costs only a move (docs/bridges.md).

**Got.** No echo in 40 s beside a ready bridge, even after a move to a network whose resolver named only that one. In the control the front dies too.
Before [sessions had homes](../a-home-for-each-session.md), only a bridges' own name that still listed the failed address first had the bug.

**Cause.** A failure of TLS ended the race of addresses, and the session's home always led that race.

**Fixed.** The race begins again without that address. The case of this name shows it. With two regions, a home that fails TLS is now left for the other region, as one that refuses TCP is.
