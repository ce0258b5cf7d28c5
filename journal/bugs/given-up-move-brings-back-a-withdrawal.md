# `import` can drop a withdrawal of a JWT key, or bring back an undone one

Status: open

**Found by** a model's test of [the fix for moves](move-into-a-bucket-revives-a-withdrawn-jwt-key.md).

**How it shows.** A damaged folder is salvaged by a plain `import`, which carries its revocations but not its withdrawals, so a withdrawn key is served until the operator repeats that, as `recover` asks.
The other way round, a `--final` fails, the move is given up, and a withdrawal is undone. After a later `--final`, the key is refused again.

**Cause.** Only `--final` carries withdrawals, and it only adds rows. An undone withdrawal leaves no row, so two ledgers cannot tell which of them is the later.

**What to try.** An undone withdrawal could keep its row, with its time, and every `import` could take the later of two. That changes what the ledger stores, and has not been tried.

**Tests.** The expected failures `salvage-revives-a-withdrawn-jwt-key` and `given-up-move-brings-back-a-withdrawal`.
