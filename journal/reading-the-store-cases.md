# An independent reading of the ledger's, the store's and the updates' cases

The migrations, the proof of commands' writes and the naming of updates each rewrote cases. Someone who wrote none of that compared each with cf46680e, and tried the features together on real processes.

## What broke

| Find | Cause | Fix and case |
|---|---|---|
| A `kept` route was lost when a client of the last release's wire formats answered "unknown". | Every doubted update with a key was retired. The seeded test's doubting phone had been changed to doubt none of those. | [The earlier rule is back](updates-named-by-their-headers.md#a-doubted-route). `doubted-route-comes-again` |
| A ledger that was split as the manual says could never be finished. The command shut the first part, and then named backends that were long gone. | A split copies the live leases, and nothing ends them in a later part. The rig's own split stops the backends first, which hid that. | Only the first part's leases count. `ledger-that-was-split-in-use-can-be-finished` |
| A read-only backup of the last release's folder could not be imported. The error advised moving its ledger away, which leaves out its small items and erasures. | Opening a SQLite ledger migrates it. | A connection that cannot write makes the new tables in memory. `read-only-backup-of-the-last-release-is-imported` |

## What held

- `migrate --finish` was killed at each of 38 transactions of a split ledger, and at each of 50 writes of a folder's own. Both had the last release's rows to move, and ended with the same rows as a twin that was never killed.
- A backup from before the migration was recovered after the finish. An unfinished folder's ledger moved into PostgreSQL, and into a bucket.
- Forty runs of `check`, `verify` and `delete`, three at a time, passed beside a backend of the last release that was taking photos.
- The order of items that take turns for room was only read. An item is put back behind every item of its delivery that it does not outrank, so it passes none that the manual forbids.

## What was left

- An object that the store never serves again now stays beside its mended receipt. `verify` then exits with 2, and a `recover` that must rebuild that receipt stops with the ledger closed. Both name the key, and the manual says to delete it.
- `import` can bring an unfinished ledger's old rows into a finished one. This release reads them, and another `migrate --finish` moves them. So the release that stops reading old rows must run the last steps again.
- On a disk with no byte free, `list` cannot open a folder of the last release until something has freed the ballast, as a backend does within 5 s.

## The rewritten cases

| Case | Verdict |
|---|---|
| `recover-dates-the-loss-of-a-small-item` | It tests a proven limit's remedy. Any early date would have passed, so the date now has a lower bound. |
| `recover-takes-a-deliverys-only-photo` | Sound. The store cannot tell that write from one whose receipt was lost, and both outcomes are checked. |
| `recover-guards-a-restore-that-nothing-shows` | It tests a proven limit's remedy, and its control is the old one. It shows that `recover` names the loss and that a repeat mends it. Nothing can stop a rival that comes first, so the name claims a little more than that. |
| `standby-without-fsync-is-refused-once-it-is-reached` | Sound, and it now tries `check` too. |
| `repeated-deletion-misses-an-undated-photo` | Stricter. The deleted case beside it demanded a date that nothing records. |
| The cases on small disks | As strict. Backends size the ballast, and they start after the disk has shrunk. |
| `first-part-keeps-an-erased-items-body`, and those that now migrate first | As strict. |
| `passing-read-error-deletes-an-announced-key` | The second event is the planned price of mending a key that stays unreadable, but the manual did not say so. The case also allowed it with no fault, and nothing checked any more that a rewrite which works leaves one event. Its control and `rewritten-photo-keeps-its-key-and-its-one-event` now do. |
| `retries.py` | It keeps each old fault, and demands `superseded` too. Its wait for a wrong showing had shrunk from 3 s to 2, and is 3 again. |
| `one_phones_word.py`, and the app with no folder | They test proven limits. The wait for a held-up update had shrunk from 10 s to 5, and is 10 again. |
| `beside_the_release.py` | As strict, against the release that is now supported. |
| `ledger-outage-stops-another-senders-update`, and the trace half of `a_key_keeps_its_highest_sequence` | Rightly deleted with the spans and traces. The case that stays has the same sender, which is harder. |
| `released-app-loses-a-kept-update`, and `a_doubted_route_never_follows_its_replacement` | Deleting the first hid the loss above. The second's wrong order is now a stated limit. |

The promises on restores, on `fsync`, on a retry's headers and on at most once narrowed only as planned. The change to answer 2 in the wire formats was not planned, and is undone.
