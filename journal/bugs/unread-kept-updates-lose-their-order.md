# Unread kept updates lose their order

The independent test of the clients found it. After 24 sessions, five unread updates were shown as 1, 3, 4, 2, 5.

**Cause.** Each session brought another copy of them. Past 4 MiB the phone dropped the oldest copies, and stopped in the middle of a run.

**Fix.** When a session ends, its copies of updates that are already waiting are dropped. If room is still short, kept updates go first, from the newest back, since they come again.

**Cost.** None.

**Test.** `faults/run unread-kept-updates-lose-their-order`, and `ended_sessions_leave_plain_updates_and_an_unbroken_run_of_kept_ones`.
