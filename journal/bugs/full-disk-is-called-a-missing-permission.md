# A full disk was called a missing permission

Status: fixed

**Found by** a model that traced a failure of CI, whose message blamed a permission although root had run it.

**How it showed.** On a disk with no free inode, or under `ulimit -n 20`, a command said that the ledger "denied access", and told root to let the backends' user write it.

**Cause.** SQLite gives one code for every file that it cannot open, whatever the reason, and that code was taken for a refusal. After such a failure the ledger may also be [opened as a reader](read-only-ledger-with-no-log-cannot-be-opened.md), whose writes then fail as read-only.

**Fix.** Either code is a refusal only if the kernel bars this user from the folder or from one of the ledger's three files. Otherwise the ledger is unavailable, and the message names the disk and the open files.

**Cost.** A security module that forbids the opening, while the files' modes allow it, gets the latter message.

**Test.** The case `full-disk-is-called-a-missing-permission`.
