# A late checkpointer ends the wait for the standby, unseen

Status: open

**Open.** cf46680e's proof has the same hole.

**Found by** a model's second reading of [the proof that commits wait](../proving-that-commits-wait.md).

**How it showed.** The primary was told to reload while its checkpointer was busy. The operator then cleared `synchronous_standby_names` in the file, with no reload yet. A photo got its receipt while the standby was dead, and the failover lost it.

**Cause.** Commits wait by a flag that the checkpointer sets, and it reads the file as it is when it gets to its reload. The sessions had read it earlier, and had rightly seen a commit wait. Their settings did not change again, so they kept that proof.
The hole lasts from that reading until the next reload.

**What was weighed.** No fix was built.

- A proof after every commit would close it. It costs another round trip for each, and a warning in the server's log.
- That could be confined to the time from a reload until a later checkpoint has begun, which `pg_control_checkpoint()` shows. That is still about five minutes of such warnings after every reload.
- A proof every few seconds would only shorten it.
- With `pg_monitor`, each commit could be checked against the standby's `flush_lsn`. Backends do not have that role.

**Test.** `late-checkpointer-ends-the-wait-unseen`, an expected failure.
