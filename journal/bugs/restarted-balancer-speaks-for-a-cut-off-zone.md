# A cut-off zone served a revoked driver if its balancer restarted

**Found by** the independent test of the fix for revocations.

**How it showed.** A backend was cut off with one balancer of three, which restarted as the cut began. An open session and a new one reached a service 20 s after `revoked`, as in a895c637.

**Cause.** The new process reached every worker that it knew of. The backend began to remember their number only once a balancer with no quorum had missed one.

**Fix.** The backend remembers the number from every answer that it believes. Without a quorum it takes a lower one only from a process that it knew by then, and within 100 s, which is too soon for that to have forgotten any.

**Test.** The case of this name.

**Cost.** With no quorum and no ledger, sessions are held if a backend leaves while the remaining balancers restart.
