# A move waits on the last network's address, though its lookup has named another

**Found by** the independent test of the fix for addresses.

**Kind:** regression, with a late move. **It takes** a network that reaches the fleet only at an address of its own, and a lookup of 100 ms or more.

**Promise.** Data flows within 1 RTT + 200 ms of a move (P8).

**Got.** 1.06 s at a round trip of 600 ms, with lookups of 100 to 300 ms. In the control the network reaches both addresses.

**Cause.** A move's first two ports both went to [the home](../a-home-for-each-session.md) before the lookup ended. That no longer started the path afresh, so the third waited for a timeout.

**What failed.** The first fix started the path afresh if the lookup gave only private addresses. A public one looks like the other region's,
where starting afresh would throw away the home's answers, so that move stayed late.

**Fix.** The client need not choose. If a lookup names a new address after a move's second port is spent, the session tries further ports at once, and keeps those that it has. The rule for private addresses is gone.

**Cost.** Such a move spends up to two more IDs, though never those that are kept for moves.

**Tests.** The case of this name, and `move-waits-on-the-last-networks-public-address`, whose data now takes 0.45 s.

**An independent reading** found no fault. The first move to another public address took 0.45 s, against 1.06 s on c9478e82.
Five moves in a row were no slower than on c9478e82, whether the lookup named a public address, a private one or a dead one. Loss was not tried.
