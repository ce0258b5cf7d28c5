# A far region never reached the ledger

**Found by** the independent test of proof after the write.

**How it showed.** A backend 180 ms from a sound ledger took no lease and gave no receipt. No release had this.

**Cause.** The checks of the pooler and the standby added two logins and two commits to connecting, and all of it shared one deadline of 4.5 s.

**Fix.** Each login and each round trip has its own deadline, and no task has one.

**Cost.** A server that is slow at every step holds a connection attempt for longer. Callers still wait 5 s at most.

**Test.** The case `far-region-never-reaches-the-ledger`.
