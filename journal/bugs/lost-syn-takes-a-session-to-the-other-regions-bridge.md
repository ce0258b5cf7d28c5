# One lost SYN took a session to the other region's bridge

**Found by** a reading of [the rule for homes](../a-home-for-each-session.md).

**How it showed.** The name listed two regions, UDP was blocked under a session, and its own region's bridge lost a SYN. The session took the other's bridge, and ended about 11 s later.

**Cause.** Where UDP has worked, an attempt lasts 0.9 s. So that a dead home would not use all of that, it had a head start of only 0.5 s, and a SYN is repeated after 1 s.

**Fix.** An attempt is brief only because the phone may have no coverage, and a bridge that accepts shows that it has. The driver then tells the dialer to let the attempt run, and that bridge waits out the home's usual 2 s before it begins TLS.

**Not taken.** Giving the home all of a brief attempt would bring back `silent-home-outlasts-each-try-for-a-bridge`.

**Test.** `faults/run lost-syn-takes-a-session-to-the-other-regions-bridge`.

**Cost.** When UDP is newly blocked and the home is silent on TCP, another bridge is reached about 1.7 s later than before.

**An independent reading.** On real processes behind a delaying link, a session outlived a lost SYN at round trips of 30 ms to 1 s. At 1.5 s it took the other region's bridge and ended, in two runs of two, and in none without the loss.
Any home that is later than its head start does the same. `late-home-takes-a-session-to-the-other-regions-bridge` shows that, as an expected failure.
