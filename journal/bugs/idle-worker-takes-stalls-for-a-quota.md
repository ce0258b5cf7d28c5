# A nearly idle worker took stalls for a CPU quota

Status: fixed

**Found by** CI on a busy machine, in `crash-hides-why-a-photo-was-slow`. [The rule about a worker's quota](quota-hides-a-workers-shortage.md) brought it, and no release had it.

**How it showed.** A worker with one slow upload called itself busy for half of the time, and its log blamed the backend for the wait. Under `rig/shake --busy --freeze 100 --gap 50`, 8 of 16 runs failed, against none before that rule.

**Cause.** Three stalls that end about 100 ms apart pass for a quota's pauses. With the rule switched off, 0 of 16 runs failed. We first suspected that such a pause counted as work, but with only that switched off, 10 of 16 failed.

**Fix.** A worker has spent no quota unless it has had 20 datagrams in each of the last three cycles, so until then its pauses are no queue. A first form asked only for 50 in a quarter of a second. One quick photo met that, and 8 of 32 runs still failed.

**What stays.** A loaded worker on a robbed machine can still take stalls for a quota, and then has uploads take turns for a moment.

**Test.** `stalls_in_step_are_no_quota_on_a_worker_that_has_little_to_do`.
