# A service's broadcast closes sessions

**Found by** the independent test of the fix for budgets. That fix brought it.

**How it showed.** A worker of 32 MiB had 1,200 idle connections, of 20 sessions. Their service wrote 60 kB to each while the clients were paused for 2 s. Six sessions were closed for memory, whether they were drivers' or forwarded ones.
Release a895c637 closed none, and reset 130 of the drivers' streams.

**Cause.** A narrow socket whose chunk waited was charged 32 KiB, to its session. The transport judged a driver's streams by their own buffers, which were small, and saw no gain in resetting them.

**Fix.** A socket is charged what the kernel says that it holds. A driver's stream answers for the part that its reset frees, so streams go before sessions again.

**Cost.** A narrow connection takes one more system call for each read or write. The kernel's bytes do count, so 456 of those streams are reset.

**Test.** The case of this name.

## Forwarded sessions

That fix left forwarded sessions to be closed, from about 1,000 connections where the release bore 1,600. They are admitted while idle, and nothing but a close frees what arrives later.

**Fix.** What a service has put in the kernel's buffers still holds a gateway's client back and has its new streams refused, but it closes no session. TCP stops the service there.

**Cost.** After such a broadcast, the kernel may hold up to 32 KiB for each open connection beyond the budget. What each holds in the process still counts, and so bounds their number.

**Test.** `broadcast-closes-forwarded-sessions`, in which all 1,440 connections now get their bytes.
