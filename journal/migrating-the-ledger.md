# Migrating the ledger beside the last release

## The problem

The schema was frozen so that two releases could share a ledger, and there was no migration. So new facts hid in old columns: epochs were rows of `barred` with long IDs, and remnants were rows of `photos` with complemented times.
The frozen schema also kept a fault. `head` and `relay` have no key, so after `CREATE PUBLICATION … FOR ALL TABLES` PostgreSQL refused to update them, and no backend could join. `homing check` passed all the same.

## What was chosen

A migration only adds tables, in one transaction, and is recorded by number. The format stays at 1, which is all that the last release accepts. `migrate --finish` raises it, and then moves the old rows in steps of 1,000.

| Question | Choice | What was set aside |
|---|---|---|
| Who migrates PostgreSQL? | A command | Backends may lack the right to make tables. A folder's own ledger has no such split of rights, so it migrates when it is opened. |
| Does that ledger finish by itself? | No | It would end the way back without the operator's word. |
| Is a new ledger finished? | Yes | Otherwise every new user would have a second step, for a release that they never ran. |
| Where does a fact live until then? | Where the old release's commands can reach it. Readers look in both places. | A copy in both places. The old `delete` would erase only one copy of an item's body. Epochs never change, so those are written twice. |
| How is an old backend known? | Its lease has no row in `terms` | A bit of the lease's note, whose meanings belong to dispatch |

Three traps were found by reading the last release's code:

- It refuses a ledger that has any table which its role may not use, but it looks only when it connects. So a new table would have passed unnoticed, and stopped the whole fleet at the next failover. A migration therefore gives its tables the owner and the grants of `head`, in the same transaction.
- It reads the format only when it connects, so one that was paused through the finish would take a lease again. A trigger on `leases` fails that. It does nothing before the finish.
- Changing a replica identity takes an exclusive lock, and backends queue behind a request for one. So a migration waits only 300 ms for a lock, and tries eight times.

Two guesses were wrong. The command first held a lock for its whole session. When it was killed and the server saw no close, a second run waited for that lock and failed. Now no lock outlasts a transaction.
And `rusqlite`'s `table_exists` reads the connection's own copy of the schema, so of three commands that created one ledger at once, one failed. A query of `sqlite_schema` has no such fault.

## What stays in old columns

The marks' state stays as JSON in `head.label_written`, and an event's lease stays in its `note`. Old and new backends compare and swap the whole text of the first, so until the finish it can have no other home. A second home after the finish would double that protocol's code, and remove none.
A table for the second would add a write to every receipt. Both can become columns in the first release that needs no old rows.

## Cost

Readers of epochs and remnants look in two places until the next release. An erased item's remnant stays, empty, until its event is trimmed. An erasure by the last release leaves none, so that event still asks the receipt's part.

## Tests

`faults/cases/migrations.py` runs the last release's programs on PostgreSQL, through a failover and a return. It also kills `migrate --finish` at each of its transactions, and compares the result of a second run with a new ledger.
