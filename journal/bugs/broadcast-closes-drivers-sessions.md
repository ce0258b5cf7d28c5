# A service's broadcast closes sessions

**Found by** the independent test of the fix for budgets. That fix brought it.

**How it showed.** A worker of 32 MiB had 1,200 idle connections, of 20 sessions. Their service wrote 60 kB to each while the clients were paused for 2 s. Six sessions were closed for memory, whether they were drivers' or forwarded ones.
Release a895c637 closed none, and reset 130 of the drivers' streams.

**Cause.** A narrow socket whose chunk waited was charged 32 KiB, to its session. The transport judged a driver's streams by their own buffers, which were small, and saw no gain in resetting them.

**Fix.** A socket is charged what the kernel says that it holds. A driver's stream answers for the part that its reset frees, so streams go before sessions again.

**Cost.** A narrow connection takes one more system call for each read or write. The kernel's bytes do count, so 456 of those streams are reset.

**Test.** The case of this name.

**Open.** Forwarded connections are admitted while they are idle, and only a close frees what arrives later. Such a worker now loses sessions from about 1,000 connections, where it bore 1,600 by leaving the kernel's bytes uncounted.
That was worse, since it had no bound. The case `broadcast-closes-forwarded-sessions` shows it, as an expected failure.
