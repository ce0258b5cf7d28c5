# Writing the ledger's rules once

**Problem.** Receipts, revocations, events and leases had to run on PostgreSQL, on SQLite and in the simulator, and a claim had to take one round
trip, so that a paused backend holds no lock. Three copies of the rules would drift apart, and the simulator would then check the wrong one.

| Option | Round trips | Copies of the rules | Verdict |
|---|---|---|---|
| A trait of operations, implemented three times | 1 | 3 | Not built |
| Rules in Rust, over reads and a compare-and-set | 2 or more | 1 | Not built: a busy driver's claims would retry without end |
| Stored functions | 1 | 2, and a model | Not built: SQLite has none, and each change of a rule would be a migration |
| `BEGIN`, statements and `COMMIT` as pipelined messages | 1 | 1 | Not built: a cut between two messages leaves locks held |
| Portable SQL with no branch, sent as one message | 1 | 1 | Chosen |

An operation is a list of statements that both databases understand. Where a rule must branch, one statement writes a verdict into the driver's row,
and the later ones are conditional on it. The first statement writes the row that guards the rest, so under `READ COMMITTED` each later statement sees
all that went before. The model is the same SQL on SQLite in memory, with the clock passed in. One suite runs on all three.

The price is that a claim is five statements where a trial's was one, and PostgreSQL's cost goes by the statement ([the figures](ledger-at-scale.md)).
`EXECUTE` also needs a session, so a pooler in transaction mode does not work.

## When a commit counts

PostgreSQL has several ways to show a commit that a failover then loses. One rule covers them: **every answer, a read's included, is followed by a write
of its own that waits for the standby.** The log is ordered, so that confirms everything which the answer saw. Each row below is a case in
`faults/cases/ledger.py`, and we saw it fail with its guard taken out.

| Trap | Guard |
|---|---|
| A cancelled wait reports success, with a warning | Any warning means unknown. Homing itself never cancels. |
| A row is visible before the standby has it, and a transaction that wrote nothing does not wait | Reads write an empty logical message. |
| Clearing `synchronous_standby_names` releases the waiters, with no warning | The setting is read *after* the commit, in a second message of the same round trip. A session takes up new settings only between messages, so a check inside the transaction would pass. |
| A server process that waits for the standby never sees its client leave, so retries would use up `max_connections` | A backend that reconnects ends its own earlier sessions. |

A host is chosen by confirming a commit on it, since a deposed primary is still writable. That only saves time: with it taken out, the case of the
returning primary still passed, because no commit there is ever confirmed.

`e2e/failovers.py` ran 20 failovers under 1,000 photos a second from 32 backends. In every second one the standby is killed first, so that commits pile up
which only the primary has. All 27,185 answers were right, and the events had no gap and never changed. As a control, one failover to a stale asynchronous standby
lost 1,167 receipts and 9 revocations, and both the check and the backends noticed.

Two surprises came from the harness. With `synchronous_standby_names = '*'`, the log showed `pg_basebackup` becoming the synchronous standby. And
`pg_promote()` once hung for 30 s, because its own snapshot held up the replay that it was waiting for.

## Noticing a restore

A restored database keeps its system identifier, and its timeline rises just as at a failover. So only a client can know. We first meant each backend to look up its
last receipt, but that misses lost revocations and event numbers, and an operator may have deleted the receipt. Instead each process counts its commits in a row
of its own, and compares the count at each commit and each connection. A lower count closes the ledger for everyone. Accepting the loss starts an epoch that is taken
from the clock, so that two restores of one backup get different ones.

A backend also writes its count to a file after each commit, so a restore while every backend is stopped is noticed at the first start. That costs one write with no sync, and a backend keeps one row through all its runs.
A count in the bucket would outlast the backends' disks. But it would cost requests, pile up versions of one key, and go back with the bucket when both are restored.

## Smaller choices

- **A bar lasts for good, and its row does not.** At first each refused photo left a row, so one driver could fill the ledger. Charging the quota would not stop a driver who is already over it. An expiry alone would bound how long a backend may pause,
  and a floor taken from a clock would unbar keys when that clock went back. So a key names a counter of the ledger's, which rises at most every 15 s, and is barred 240 steps later. A driver who is refused 1,000 times a second holds about 400 MB, and no more.
  `recover` must still take old keys, since a restore can go unnoticed for longer, so only a row stops an import. That leaves a gap: a backend that is paused for over an hour between a bar and its deletion, and through a `recover`, for which it should have been stopped.
- **The ledger's clock only points out quiet leases.** A lapse is a compare-and-set on the count of renewals, by a backend that has watched that count for a term.
- **Joining the roll and revoking lock one row,** so either the joiner reads the revocation or the revoker sees the joiner. Plain renewals lock nothing shared.
- **A slow photo's pieces, small items and kept updates** should need new tables but no new key. Names are bytes, and an event carries an opaque note.
