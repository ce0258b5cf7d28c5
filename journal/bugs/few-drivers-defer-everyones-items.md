# A few drivers could have everyone's items deferred

**Found by** the independent test of the fix for budgets. [That fix](backlog-of-items-closes-sessions.md) brought it.

**How it showed.** On a worker of 32 MiB, four drivers began 3,000 small items and sent no bodies. Another driver's 60 items then took 33 s, where they had taken 0.6 s. a895c637 was not slowed.

**Cause.** Once waiting items took half of the budget, every session could have only one under way, whoever held that half.

**Fix.** A driver that holds over a 256th of the budget has its items deferred from three eighths. The last eighth is kept for the others.

**Cost.** A driver with a large backlog is deferred a little sooner. About 35 drivers together can still fill the half.

**Test.** The case of this name.
