# `homing check` passed while PostgreSQL's data disk was full

**Found by** the independent test of the store.

**Cause.** It wrote no row, and only a table that must grow finds the disk full.

**Fix.** It writes a row of 256 KiB in each part, and deletes it in the same transaction. That needs no more rights than a backend has.

**What it cannot show.** Room that a vacuum has freed in the table of receipts can take that row, while another table cannot grow. Backends report that at the first claim that fails.

**Test.** The case of this name.

**An independent reading.** `full-ledger-leaves-the-store-ready` now shares its setup with this case, and is as strict as before.
