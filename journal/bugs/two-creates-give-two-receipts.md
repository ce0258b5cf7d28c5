# A slow second `photos create` relabelled a live bucket, and photos were overwritten

Status: fixed

The independent test of the operator's tools found it. 4 of 60 raced deliveries got two receipts.

**Cause.** A network error counted as a service that ignores the condition, the label was written with no condition, and backends never read it again.

**Fix.** Only two winners or a `501` condemn a service, and an error fails the command. Create-if-absent is only ever written where there is no label.
Backends read the label at every look.

**Tests.** See `of_two_trials_at_once_the_one_that_found_a_fault_gives_the_label`.
