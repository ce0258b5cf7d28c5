# After one fault, a fleet that carried its kept updates with ease stayed overloaded

Status: fixed

**Found by** a model's test of a depot under load.

**Promise.** The trouble ends when its cause does (P11).

**How it showed.** On cf46680e, three backends and a one-core ledger served 16,000 phones, with 5,300 kept updates a second. The ledger was 15% busy. NATS was then away for 5 s. Seven minutes later 61% of updates were `unknown`, and 5,700 photos waited for receipts. Killing two backends did the same, and plain updates did not.
On b17a84e4, with half a core for the ledger, a tenth of the updates were read a minute after the fault, and no photo got a receipt.

**Cause.** An arrival, or 3 s without NATS, marks mailboxes unread. Each update for an unread mailbox became a commit, and marked it unread again. The readings waited behind those commits.

**Fix.** An update waits for its mailbox to be read, and updates get only as much of the ledger as it answers in time. The same load was then normal within 9 s. [The journal](../a-budget-for-failures.md) has the figures, the three other loops that were found, and what the cures cost.

**Test.** `cargo test -p homing-dispatch loops` counts the commits, renewals and statements that each fault causes. `bench/recovery/run` plays the load on real processes.
