# Text with a line such as `TARGET 12` is refused as a request

**Found by** the independent test of the fix for *requests*.

It takes plain use, and a895c637 passes such text. A CSV of over 4 KiB that began `ID,BUDGET EUR` had its stream reset, or got 400 by HTTP/3. So did `TARGET 12` with a last line `eta: 5`.

**Cause.** A line of two words counted as a request of HTTP/0.9 if its first word ended in `GET`.

**Fix.** That word must be `GET`. The wider rule was meant for a server that reads part of a body, but [a blank before `GET` already passed it](lenient-servers.md), so the fix costs no safety.

**Test.** The case of this name.
