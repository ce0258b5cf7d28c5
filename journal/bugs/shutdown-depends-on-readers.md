# Kotlin's `shutdown()` hung, or left the folder locked

Status: fixed

The independent test of the phone found it. It hung when called on the readers' own thread, and stopped half way in a cancelled
coroutine.

**Cause.** It waited for locks that waiting calls held, and those calls run only when their dispatchers do.

**Fix.** `CourierClient::close` ends a client whoever holds it, and `shutdown` calls it in its first poll. The manual's readers
catch `ShutDown`.

**Test.** `a_shutdown_frees_the_folder_with_its_photos` polls the shutdown once, and the readers not at all.
