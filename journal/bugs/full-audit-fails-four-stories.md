# Four stories of the full audit fail

Status: open

The audit found these at 64e8782, on a lightly loaded machine. None has been traced, no fix has been tried, and CI has no case for any. The first two showed at 653945b too.

- In `brownouts`, one phone stayed on a backend that alone had lost the store, until the store was mended.
- In `keys` and `faults+direct+ipv6`, four balancers grew by 4.0 to 4.7 MiB, where under 4 are allowed. That has since been [traced and fixed](balancer-grows-under-junk.md). Under 250,000 phones, all balancers together grow by 2 to 3 MB in a run, and the release's by 0.5 at most.
- In `crowd+direct`, the checker missed a planted fault. [The plant was wrong](../reading-the-loosened-checks.md).

`audit/run full` shows them.
