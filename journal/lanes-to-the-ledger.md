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
Serving the newest first would cure that, but would reorder one driver's updates. So a request that a round trip has left behind is refused once half of its time has gone. It was never sent, so its error says that nothing was committed. [A command's requests are exempt](bugs/short-stall-fails-a-recovery.md).
A request that only waits for a login, or for one slow round trip, is not left behind, and keeps all of its time.

## A flood of kept updates

Two backends were offered 2,500 kept updates and 50 photos a second, nearly all of the updates for absent drivers. A trigger made each kept row take 2 ms. Each line is 20 s of one run on a busy machine, before dispatch had a budget of its own.

| | Receipts, of 1,000 photos | Their median wait at the end | Answered `kept` | Times that renewals began to fail |
|---|--:|--:|--:|--:|
| One queue | 262 | 12.6 s | 4,474 | 3 |
| Lanes, and half of the time | 1,005 | 1.4 s | 14,534 | 0 |

The two changes were not measured apart. A receipt still waits for the updates that share its round trip.

## Claims

A claim that gets no answer is still made again up to 20 times, 250 ms apart. Each photo has one try at a time, its lane is bounded, and a try that is refused or given up is never sent. So those tries cannot grow with the ledger's slowness.
Jitter would only keep one backend's claims from sharing their statements. It is the logins that need spreading.

## Logins

After a failed login, a backend paused for 250 ms, however long the try had taken. It now pauses for as long as the try took, from 250 ms to a second, less up to half at random.
A statement's timeout no longer drops the connection, and a backend [closes its watches of the standbys](bugs/failover-needs-twice-the-connections.md) before it looks for the primary.

`bench/ledger/failover.py` ran 200 idle backends with 225 connections, which is the manual's 450 for 400. They shared three cores with PostgreSQL, and were built without LTO. Commits include the renewals until the last backend was back.

| | Back after the standby | Logins refused | Most connections of one backend | Logins for each | Commits for each |
|---|--:|--:|--:|--:|--:|
| b17a84e4 | 7.2 s | 901 | 2 | 8.4 | 22.9 |
| Now | 2.1 s | 0 | 2 | 4.0 | 14.9 |
| b17a84e4, with no standby for 15 s | 6.0 s | 5,350 | 3 | 31.0 | 21.5 |
| Now, with no standby for 15 s | 2.3 s | 0 | 2 | 6.8 | 20.0 |

Each is one run. The fleet now held 200 connections at most, and 206 with no standby. A backend holds a second only while it ends its abandoned one. 400 backends have not been run.
