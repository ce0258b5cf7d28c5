# `recover` deleted a second backup of a folder's own ledger

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** PostgreSQL was lost, and `recover` took over a backup of the folder's ledger. A later backup was then put in its place, and `recover` deleted it unread.

**Cause.** [The first fix](recover-deletes-a-restored-own-ledger.md) compared receipts only if the database's ID named that ledger, which it no longer does after such a recovery.

**Fix.** An open ledger's receipts are compared before any deletion. One that stays is named in a warning.

**Cost.** `recover` does not merge it. Its small items come by an `import` of the whole backup.

**Test.** The case of this name.
