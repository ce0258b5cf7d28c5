# A paused backend holds up every receipt of a folder that has its own ledger

Status: open

It was found by pausing one of two busy backends. The other gave no receipt in 35 s, and went on when the first did. No answer was wrong, and no photo was lost.

**Cause.** SQLite runs inside each process, and its write lock is held until that process commits. PostgreSQL gets a whole transaction in one message, so it has no such wait.

**Options.** One process could own the file, but it can be paused too. Ending the lock's holder would work on one machine, and has not been built. Killing the paused process by hand frees the lock.

**Test.** `faults/run paused-backend-locks-a-folders-ledger`, which is an expected failure.
