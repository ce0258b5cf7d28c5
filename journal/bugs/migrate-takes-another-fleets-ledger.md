# `migrate` took another fleet's ledger

Status: fixed

**Found by** a model's test of the upgrade. No release had it.

**How it showed.** One fleet's settings named another's ledger by mistake. `homing photos migrate` succeeded, and recorded the wrong token keys there. After its own upgrade, the other fleet admitted no driver.

**Cause.** Other commands compare the ledger with the store's label, by a check that needs the new tables. `migrate` left it out.

**Fix.** It first compares the ledger's ID with the label's, in every part, which needs no new table. So it now needs to reach the store.

**What failed.** At first a store with no label was let through. A model's test showed that a folder which is not mounted then does the same harm.

**Test.** `migrate-takes-another-fleets-ledger` and `migrate-without-its-store-takes-another-ledger`.
