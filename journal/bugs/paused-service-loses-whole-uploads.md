# A service that pauses loses whole uploads

**Found by** the independent test of the fix for budgets. That fix brought it.

**How it showed.** An app sent 90 uploads of 400 kB and closed each, while their service stood still for 6 s. The service got 64. Under release a895c637 it got all.

**Cause.** [To leave streams for items](hung-service-blocks-every-item.md), such uploads were reset while their session had over 64, though streams were left and no item waited.
That also held for an upload which was all in the kernel, and whose reset freed no stream.

**Fix.** One is reset only if it still has a stream, and its session has all but three of its streams in use, for any purpose.

**Cost.** Beside a hung service, items win their streams a few at a time. A service that pauses still loses such uploads past a session's 94th, as the manual says.

**Tests.** The case of this name, and `hung-service-blocks-every-item`.
