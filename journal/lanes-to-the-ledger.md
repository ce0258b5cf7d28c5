# Lanes to the ledger

**The problem.** A backend has one connection to each part of the ledger, and had one queue of 1,024 places before it. Leases passed the other requests only once they were in that queue.
So [a flood of kept updates refused renewals and receipts](bugs/updates-crowd-out-renewals.md), and a backend whose renewals fail gives the ledger more to do.

These options were weighed on paper, and only the last was built.

| Option | Outcome |
|---|---|
| A second connection for leases | It doubles the connections, and does nothing for receipts |
| Strict priority | A backlog of photos would stop all keyed updates, and the mailboxes that they wait for |
| **Five lanes, each with its own places and a fifth of every round trip, and the rest going in order of priority** | Chosen |

The lanes are leases, revocations, receipts with their events, mailboxes, and updates. Revocations have their own because a dispatcher can have 16,384 open.

## A queue that stands

A request whose caller had gone was already dropped. But past capacity the oldest request that remains is always about to be given up, so the ledger worked for nobody.
Serving the newest first would cure that, but would reorder one driver's updates. So a request that a round trip has left behind is refused once half of its time has gone. It was never sent, so its error says that nothing was committed.
A request that only waits for a login, or for one slow round trip, is not left behind, and keeps all of its time.

## Logins

After a failed login, a backend paused for 250 ms, however long the try had taken. It now pauses for as long as the try took, from 250 ms to a second, less up to half at random.
A statement's timeout no longer drops the connection, and a backend [closes its watches of the standbys](bugs/failover-needs-twice-the-connections.md) before it looks for the primary.

`bench/ledger/failover.py` ran 200 idle backends with 225 connections, which is the manual's 450 for 400. They shared three cores with PostgreSQL, and were built without LTO. Commits include the renewals until the last backend was back.

| | Back after the standby | Logins refused | Most connections of one backend | Logins for each | Commits for each |
|---|--:|--:|--:|--:|--:|
| b17a84e4 | 7.2 s | 901 | 2 | 8.4 | 22.9 |
| b17a84e4, with no standby for 15 s | 6.0 s | 5,350 | 3 | 31.0 | 21.5 |
