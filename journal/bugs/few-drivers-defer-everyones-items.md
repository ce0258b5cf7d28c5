# A few drivers could have everyone's items deferred

**Found by** the independent test of the fix for budgets. [That fix](backlog-of-items-closes-sessions.md) brought it.

**How it showed.** On a worker of 32 MiB, four drivers began 3,000 small items and sent no bodies. Another driver's 60 items then took 33 s, where they had taken 0.6 s. a895c637 was not slowed.

**Cause.** Once waiting items took half of the budget, every session could have only one under way, whoever held that half.

**What failed.** Keeping the last eighth for modest drivers only raised the number to about 35. Any pool that is handed out as it is asked for can be emptied, and so can a share of what is free.

**Fix.** A driver's room no longer depends on what others hold, but only on how many they are. Once such items take a quarter of the budget, each driver that has any may have an equal share of an eighth.
What was taken earlier is not taken back, so the sum grows with the logarithm of their number.

**Cost.** Backlogs are deferred from a quarter, where it was three eighths or a half. On a worker of 32 MiB, each of 60 such drivers may have 11 items of 4 kB under way, and each of 700 has one, as every session always may.

**Tests.** The case of this name, and `dozens-of-drivers-defer-everyones-items`.

**An independent reading.** The sum does pass the budget. On a worker of 32 MiB, 300 drivers came one after another, and each began all the items that it could. They took 97% of it, and six sessions were closed, where before they took 72% and none was. Another driver's photo got its receipt at once.
That took up to 90 unfinished items in a session, and this library's phones keep to 16.
