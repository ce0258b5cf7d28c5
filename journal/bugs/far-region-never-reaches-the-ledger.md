# A far region never reached the ledger

**Found by** the independent test of proof after the write.

**How it showed.** A backend 180 ms from a sound ledger took no lease and gave no receipt. No release had this.

**Cause.** The checks of the pooler and the standby added two logins and two commits to connecting, and all of it shared one deadline of 4.5 s.

**Fix.** Each login and each round trip has its own deadline, and no task has one.

**Cost.** A server that is slow at every step holds a connection attempt for longer. Callers still wait 5 s at most.

**Test.** The case `far-region-never-reaches-the-ledger`.

**It came back by luck.** A later check waits until it has seen one commit wait for the standby. Its watcher looked for a few milliseconds in each round trip, and the wait lasts under one, so at 180 ms the two seldom met.
The first receipt took 14 to over 60 s, and two of six starts got none. Having the server look without a pause cured that, and six of six took 14 s. [A proof with no watcher](../proving-that-commits-wait.md) has since replaced it.
