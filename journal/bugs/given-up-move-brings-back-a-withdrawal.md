# `import` can drop a withdrawal of a JWT key, or bring back an undone one

Status: fixed

**Found by** a model's test of [the fix for moves](move-into-a-bucket-revives-a-withdrawn-jwt-key.md).

**How it showed.** A damaged folder is salvaged by a plain `import`, which carries its revocations but not its withdrawals, so a withdrawn key is served until the operator repeats that, as `recover` asks.
The other way round, a `--final` fails, the move is given up, and a withdrawal is undone. After a later `--final`, the key is refused again.

**Cause.** Only `--final` carries withdrawals, and it only adds rows. An undone withdrawal leaves no row, so two ledgers cannot tell which of them is the later.

**Fix.** An undone withdrawal keeps its row, with a mark and its time, and every `import` takes the later of two rows. A command dates its row after the one that it replaces, so a wrong clock cannot put it behind a word that it has seen.
Fetched sets of keys still come only with `--final`, since a backup's set may hold a key that has been taken out.

**Cost.** A row for each key whose withdrawal was undone. Two ledgers that had not seen each other's word are ordered by their clocks. No release has had these rows, so nothing is migrated.

**Test.** `salvage-revives-a-withdrawn-jwt-key`, `given-up-move-brings-back-a-withdrawal`, and `an_import_keeps_the_later_word_on_a_jwt_key` in homing-ledger.
