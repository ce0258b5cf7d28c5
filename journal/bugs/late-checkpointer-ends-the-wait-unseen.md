# A late checkpointer ends the wait for the standby, unseen

Status: open

**Open.** cf46680e's proof has the same hole.

**Found by** a model's second reading of [the proof that commits wait](../proving-that-commits-wait.md).

**How it showed.** The primary was told to reload while its checkpointer was busy. The operator then cleared `synchronous_standby_names` in the file, with no reload yet. A photo got its receipt while the standby was dead, and the failover lost it.

**Cause.** Commits wait by a flag that the checkpointer sets, and it reads the file as it is when it gets to its reload. The sessions had read it earlier, and had rightly seen a commit wait. Their settings did not change again, so they kept that proof.
The hole lasts from that reading until the next reload.

**What was tried.** A proof lasts only if the checkpointer had read the settings before it. That is known if the server has not reloaded since it started, or if `pg_control_checkpoint()` shows a checkpoint that began after the reload. Until then, which is up to twice `checkpoint_timeout`, a proof followed every commit. Both forms of that closed the hole in 4 tries of 4, and stopped other sound ledgers' receipts.

| Form | What it broke, on two shared cores |
|---|---|
| The whole proof after each commit, in three more round trips | No receipt came in 60 s from a ledger that was 180 or 280 ms away, or whose standby took 1.6 s. |
| One cancel in the commit's own round trip, and the whole proof after a miss. That is [the patch](../proof-after-each-commit.patch). | No receipt came from the ledger that was 280 ms away. Only 7 cancels in 19 found a wait, since a standby on the same cores had confirmed the rest already. Each miss took 2 to 8 round trips. |

Either also logs a warning on the server for every commit of that time.

**What is left to try.**

- Several cancels in the commit's round trip. Their warnings must then be told from one for the commit itself.
- A checkpointer that is on schedule reads the settings before each report of its written buffers. So three rises of that count should end the doubt within a second on a busy server, though not on an idle one.
- While in doubt, ask a listed standby for `pg_last_wal_receive_lsn()`. That needs no luck and no privilege, but a standby need not be listed.
- With `pg_monitor`, each commit could be checked against the standby's `flush_lsn`. Backends do not have that role.

**Test.** `late-checkpointer-ends-the-wait-unseen`, an expected failure.
