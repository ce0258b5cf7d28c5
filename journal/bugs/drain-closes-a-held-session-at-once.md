# A drain at once closes a session that its handler holds

Status: fixed

The independent test of the transport found it. On a server with no fleet, a handler that was between two streams could not send its receipt.

**Cause.** That drain closed every session with no open stream.

**Fix.** It leaves a session of our client open until either end lets go, as a fleet does. A stock client cannot be asked to leave, so its idle session is still closed, and the manual says so. To close when the handler is waiting in `accept` was rejected, since it may be working in the same `select!`.

**Cost.** With no fleet, an idle client has nowhere to go. So a handler that ignores `Session::draining` now makes the drain last its whole grace period.

**Test.** The case of this name.
