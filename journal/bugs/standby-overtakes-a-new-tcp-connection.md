# A standby overtook a new TCP connection, which then had to prove its width

**Found by** a sweep of the simulator, at plain seed 3730067104. That seed passes on cf46680e by luck: a small scenario with the same steps gives the same message there.

**How it showed.** After a rebinding on a network that blocks UDP, the backend sent data on the new path 623 ms after it first heard from it, where P8 allows about 570.

**Cause.** The phone had just returned from a slow standby, which was not yet ready again. The rebinding killed its TCP connection, so it tried a UDP port and dialled a new one.
While the first challenge was under way on that connection, the standby answered and took the session over.
The path's active port was the UDP one, which had never answered, so every port on trial there was told to prove its width, even the TCP one.
The answer to its small challenge therefore counted for nothing. A port on trial answers no challenge until it wins, so the backend waited 257 ms more, for the answer to a padded one.

**Fix.** Only UDP ports need that proof, as was already the rule where a port is first offered.

**Test.** `scenarios/deterministic/drawn/standby-overtakes-a-new-tcp-connection.toml` made 4 to 11 of its 200 phones late at each of 8 seeds, and now makes none late.
A rebinding 7 s later in that scenario never showed the bug, in twelve pairs of round trips.
