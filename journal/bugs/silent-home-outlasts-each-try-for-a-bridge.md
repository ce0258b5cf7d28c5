# A silent home outlasts each try for a bridge

**Found by** the independent test of the fix for addresses.

**Kind:** regression, with a hang. **It takes** UDP that is blocked in mid-session, and a name with two addresses, of which the session's own drops TCP.

**Promise.** A phone dials a bridge after 5 s where UDP once worked (docs/bridges.md).

**Got.** No echo in 45 s, where it had taken 5.3 s. In the control the address refuses TCP.

**Cause.** Where UDP has worked, an attempt is ended after 0.9 s. [The home's](../a-home-for-each-session.md) head start was 2 s, so no other address was tried.

**Fixed.** In such an attempt the next address is dialled after 0.5 s, and if it accepts, [the attempt is left to run](lost-syn-takes-a-session-to-the-other-regions-bridge.md). The case of this name shows it.
To let the attempt run longer was rejected, since TCP would then be the first to find the end of a gap in coverage.
