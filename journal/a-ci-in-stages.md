# A CI in stages

**The problem.** Four full runs in a row failed, each at a different place, and so 0.4.0 could not land. [A quicker CI](a-quicker-ci.md) had overlapped its steps, so timed ones ran beside `cargo test`, the simulator's seeds and installs.
The end of a failed run also did not say what had failed, so most of the causes had to be found again by making them repeat.

**The rule.** No step that keeps time runs beside a build, or beside a step that fills the machine or its disk. `.ci/run` has stages, and flushes the disk between them. Tools are installed in the first. A failed run ends with each failure's reason, and then all their names.
A quiet machine only makes a race rarer, so each known cause was mended too, and the newer tests were repeated under `rig/shake`. [The bugs](bugs/README.md) have a file for each cause, and [an independent reading](reading-the-mended-checks.md) checked that no test grew weaker.

**What it costs.** On 32 cores, the run below took 34 minutes. The last one with overlapping steps took 39, on a machine that built more slowly, so the two do not compare. Only `outside` still has a lane beside other timed steps, since it and they mostly wait.

## Each full run

The first five were of work whose history was not kept, so their commits are not in this repository.

| Commit | What failed | Cause |
|---|---|---|
| 6ea6b351 | Its record is lost. | |
| c5d8f3d7 | `phone`, `dispatch`, `far-region-never-reaches-the-ledger` | The steps' logs are lost. The likeliest causes are [a stalled disk](bugs/phone-test-meets-a-stalled-disk.md), [a stalled ledger](bugs/stalled-ledger-passes-a-wrong-nats-password.md) and [the proof of a standby](proving-that-commits-wait.md). |
| 272dbb5d | `read-only-backup-of-the-last-release-is-imported`, `nats-recovers-once-retries-back-off`, `clients-of-a-dead-quinn-are-reset`, and in a second run `migration_meets_splits_and_imports` | [A ledger that was left with no log or no index](bugs/read-only-ledger-with-no-log-cannot-be-opened.md), a race with the case's own app, and [a race in the rig](flaky-checks.md#the-causes) |
| 3ce5ac2f | `direct_return_bypasses_the_balancer` | [The test counted a balancer's own doubts.](bugs/tests-count-a-balancers-own-packets.md) |
| 3ce5ac2f, again | `services.py` in `phone`, and one of the audit's checks | Neither log was kept. Repeats showed [several causes](bugs/phone-test-kills-the-wrong-backend.md) for the first, and [one](bugs/audit-takes-another-handshakes-id.md) for the second. |
| The first in stages, on a machine that had other work | `old-balancer-gives-a-bridged-phone-another-pool`, a new expected failure, passed. The other 32 steps and 1,231 cases were right. | It made four dials, each of which shows the bug 56% of the time. It now makes 16 in each round. |
| b17a84e4, twice, on two quiet machines | Nothing. They took 1,966 and 1,906 s. | |
| 70c8e12a, on a machine that had other work | `crash-hides-why-a-photo-was-slow`. The other 32 steps and 1,260 cases were right. | [A new rule took stalls for a quota.](bugs/idle-worker-takes-stalls-for-a-quota.md) |

A commit cannot list its own run, so the latest is never here.
