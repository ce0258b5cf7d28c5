# Expired updates are cleared at a fixed pace, so a busy fleet's ledger grows without bound

Status: open

**Found by** a model's test of a depot under load.

**Promise.** An update is kept for the time that `Homing-Keep` gives.

**How it showed.** Three backends kept 4,000 updates a second, each for one second. The rows that were long expired grew by 2,000 a second. No expired update was shown.

**Cause.** Two backends at most each delete 2,000 rows every 2 s (`ClearExpired` in homing-ledger's `rules/kept.rs`), and never learn that more remain. By the code, an update with `Homing-Key` leaves two rows even if it is read at once.

**What to try.** No fix has been made. Have `ClearExpired` say how many rows it deleted, and repeat it while its page is full. With such a patch on cf46680e, one run passed.

**Test.** `expired-updates-fill-the-ledger`, an expected failure. It writes the rows by a statement, and counts what is left.
