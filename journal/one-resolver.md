# One resolver for the servers that a node dials

**The problem.** Five connectors each looked names up in their own way. The login service's kept its last answer, and a named service's shared a lookup that was under way. The ledger's, the bucket's and NATS's did neither.
So [one silent nameserver stopped all receipts](bugs/dead-nameserver-stops-all-receipts.md).

These options were weighed on paper, and only the last was built.

| Option | Outcome |
|---|---|
| Longer limits on each dial | A silent server would then cost as long, and a resolver may wait for 30 s |
| A resolver of our own, such as Hickory's | It could ask all nameservers at once, but it ignores `nsswitch.conf`, so names that work today could stop working |
| A cache with a time to live | The system's resolver gives none, and a failover by DNS would be seen late |
| **Ask the system at every dial, with one lookup at a time for each name, and serve the last answer if it is slow or fails** | Chosen |

A name that the resolver says does not exist is forgotten, since its address may now be another server's. The standard library gives that only as words, so the crate `dns-lookup` makes the call.

A service proves nothing about who it is, so [no earlier answer serves for it](bugs/slow-resolver-sends-a-request-to-the-old-address.md).

Only resolving is shared. The ledger logs in to every address at once, since only a commit shows which is the primary. NATS tries each in turn until one greets it. A named service's tries each take a place in its budget, and `reqwest` dials for the bucket and the login service.
