# A reload stopped receipts behind a slow standby

**Found by** the independent test of proof after the write.

**How it showed.** With a standby that took 1.6 s a commit, no receipt followed a reload of the primary. No release had this.

**Cause.** Seeing that commits wait takes two more of them, and all three shared one deadline.

**Fix.** Each round trip has [its own deadline](far-region-never-reaches-the-ledger.md).

**Test.** The case `slow-standby-is-never-connected-to`.
