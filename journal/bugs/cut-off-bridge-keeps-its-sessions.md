# A phone keeps returning to a bridge that is cut from its balancers

**Found by** a review of [the rule that keeps a session to its address](../a-home-for-each-session.md).

**Kind:** hang. **It takes** a name that lists two bridges, and a cut behind the first.

**Got.** No echo in 35 s, beside a ready bridge.

**Cause.** The bridge still completes TLS, so it won every race. The bridges' own name always began with the same address, and the first form of that rule did the same for the fleet's name.

**Fixed.** The bridge that was last reached comes last, unless the fleet has been heard since. The case of this name shows it.
