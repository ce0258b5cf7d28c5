# A paused backend held up every receipt of a folder that has its own ledger

Status: fixed

It was found by pausing one of two busy backends. The other gave no receipt in 35 s, and went on when the first did. No answer was wrong, and no photo was lost.

**Cause.** SQLite runs inside each process, and its write lock is held until that process commits. PostgreSQL gets a whole transaction in one message, so it has no such wait.

| Option | Verdict |
|---|---|
| One process owns the file | It can be paused too, and a library has no program to start. |
| Kill the lock's holder, or wake it for a moment | Homing would signal processes that it did not start, and could not reach another container's. |
| A shared log, and a replica in each process | Each command would first replay the log. |
| Leave the lock, and replace the file | Chosen |

**Fix.** A process that has waited 3 s, during which neither the file nor its log was written, copies both and puts a symbolic link to the copy in the ledger's place.
A copy of the bytes needs no lock, so it also gets past the exclusive one of a process that is closing the file. SQLite's own backup would not.

The danger is a holder that wakes during the copy. So the link is made first, as an *offer*, and every commit deletes all offers before it checks that its file is still in place.
Either the offer is gone and can never be renamed, or the commit counts as unknown. Waiters need not agree with each other, and one that is paused itself holds nobody up.
We first planned a marker that would forbid commits, but its owner can die too.

A copy of the folder by `cp -rL` followed the link, and so parted the file from its log. It opened without the last commits, and the log was then deleted as a spare.
Such a folder is now refused until its link is back.

**Cost.** Each commit reads one directory. A takeover needs room and time for a copy of the ledger. A disk that stalls for 3 s can start one that is then withdrawn.

**Tests.** `faults/run paused-backend-locks-a-folders-ledger`, and `homing-ledger`'s `tests/takeover.rs`.
