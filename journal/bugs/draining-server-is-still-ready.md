# A server called itself ready after its drain had begun

Status: fixed

Repeating `a_drain_tells_both_ends_and_closes_what_remains` with a delay after each send found it, in 6 runs of 200. `Server::is_ready` was true though the client had already been told of the drain.

**Cause.** It asked only for the workers' states, and a worker reports its state after it has sent.

**Fix.** A server is not ready from the moment that a drain is asked for. That costs nothing.

**Test.** The same test now also asks straight after the call, and fails there without the fix.
