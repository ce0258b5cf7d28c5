# A move waits on the last network's address, though its lookup has named another

**Found by** the independent test of the fix for addresses.

**Kind:** regression, with a late move. **It takes** a network that reaches the fleet only at an address of its own, and a lookup of 100 ms or more.

**Promise.** Data flows within 1 RTT + 200 ms of a move (P8).

**Got.** 1.06 s at a round trip of 600 ms, with lookups of 100 to 300 ms. In the control the network reaches both addresses.

**Cause.** A move's first two ports both went to [the home](../a-home-for-each-session.md) before the lookup ended. That no longer started the path afresh, so the third waited for a timeout.

**Fixed** where the lookup gives only private addresses and the home is public: the path then starts afresh, if its second port is spent. The case of this name shows it.

**Open** where the other address is public too, as `move-waits-on-the-last-networks-public-address` shows. That looks like a resolver that names the other region,
where starting afresh would throw away the home's answers. The earlier bug, which ended those sessions, was worse.
