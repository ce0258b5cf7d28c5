# A ledger moves whole, or not at all

**The problem.** The move to PostgreSQL, `import` and the split each copied a different part of a ledger. An independent test of the operator's tools followed the manual, and lost kept updates, events, erasures and headers.

**One list.** `rules/tables.rs` names each table, its columns and the part that holds a row. One test compares it with the schema, and another with `deploy/split-ledger.sql`.
The move to PostgreSQL copies all of it. The schema did not change, so backends of the last release run beside this one.

| Question | Options | Choice |
|---|---|---|
| How is the source closed? | Its state stops only receipts. Renaming SQLite's three files is not atomic. A check in each operation would not bind the last release's backends. | A trigger on `witnesses`, which every lasting commit of either release writes. |
| How is a move that was cut short recognised? | "Closed, in epoch 1" also fits another fleet's ledger. A new column needs a migration. | Half of the new ID is a hash of the old one. That also lets `recover` take a backup from before the move. |
| What if two commands move at once? | The second would empty tables that the first had filled, after their source was deleted. | Each commit checks a token in `head`, and the later command takes that. |
| Can `import` be the same copy? | Only into an unused store. It must also mend and merge, so a merge is needed anyway. | It merges. Bars, kept updates and the day's use come by the list. Receipts come one by one, since their bytes must be copied first. |
| How does a later import know its own rows? | A column for each row's origin, or a table of imports. | Items keep their keys, so each ledger's bars speak of the other's rows. |
| When do kept updates come? | With `--final` alone, the last release's steps would still drop them in silence. | With `--final`, or from another ledger into a store that has never served. A store's own backup never brings them. |
| How does a split keep a driver's events in order? | Moving waiting events changes their numbers. Recording the source's last number needs a column. Refusing to split would block it while a stream is full. | A part that has never published first looks for its drivers among its possible sources' unpublished events. |
| How is a replaced ledger told from a copied store? | A new ID for each replacement would refuse the old ledger's backups for good. | The label's name begins with the epoch and a count of labellings. Only `recover` takes a ledger that is behind it. |

**Wrong guesses.** I first had `import` announce only what its source had not published. The seeded histories of `faults/kit/history.py` then restored a ledger and imported a small item, which a follower never heard of.
They also killed a `create` whose schema was committed only after the next run had looked for it.

**Cost.** `import` reads every row of its target, and holds the keys of the events that it may announce in memory. Slow uploads begin again after it.

## What cannot be fixed

**Release 0.2's `create` can take back a bucket that allows neither a tab nor `//` in a key.** It is a released program with a key that may delete the label, and it asks no ledger. Only the bucket's contents can stop it, and
[the one way that was found](bugs/earlier-create-takes-a-bucket-back.md) needs a key that it cannot parse. That does not prove that there is no other. Its backends that are paused in a write can finish it for the same reason. Withdrawing its key ends both.

**That tab spoils listings of `v1/` by the crate `object_store`.** The old release is such a program, and makes the same request, so no bucket can fail the one and serve the other.
Its only earlier request reads the label, as release 0.3 does with the same client, so that must succeed. The choice is between those listings and second receipts.

**An independent reader's verdict.** The argument for the spoiled listings holds, since a listing of all `v1/` includes whatever the old release lists.
The one for a bucket that allows neither key shows only that no third fence has been found.

The cases `history-1-loses-nothing`, `history-22-loses-nothing` and `history-27-loses-nothing` play three of the seeded histories.
