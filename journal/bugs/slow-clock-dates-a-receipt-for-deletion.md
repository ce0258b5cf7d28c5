# A photo that came while the ledger's clock was slow was erased by the next deletion

**Found by** a model's test of the operator's tools, on cf46680e.

It breaks P10. A backend with a folder's own ledger restarted a year slow, and gave a receipt. The clock was set, and `delete --before 90d` erased that photo seconds later.

**Cause.** A receipt took whatever the ledger's clock showed, even a time before earlier receipts'.

**Fix.** A backend reads its keys' time with `ReadDate`, which is past the latest receipt if the clock has gone back. A receipt is never older than its key. So a receipt that is rebuilt from its key is safe too, and no table changed.
A ledger's first receipts have nothing before them. They are spared because the clock's correction leaves a long stretch with no receipt. [The design](../ages-and-wrong-clocks.md) has both rules and the options.

**Cost.** A backend's regular reading of each part makes three more look-ups in an index, and a claim makes none.
If a clock was fast by under 30 days, later receipts are dated as far ahead until that time has come. If it was fast for a ledger's very first receipts, that holds for any error, since it looks just like a clock that has turned slow. Those photos are erased late.
A backend of cf46680e still dates its own receipts by the clock alone.

**Test.** The case of this name, `slow-clock-dates-a-ledgers-first-receipt`, and the seeded tests in `crates/homing-ledger/src/rules/dates.rs`.
