# A photo that came while the ledger's clock was slow was erased by the next deletion

Status: fixed, but for [a slow clock just after an import](slow-clock-after-an-import-loses-a-photo.md)

**Found by** a model's test of the operator's tools, on cf46680e.

It breaks P10. A backend with a folder's own ledger restarted a year slow, and gave a receipt. The clock was set, and `delete --before 90d` erased that photo seconds later.

**Cause.** A receipt took whatever the ledger's clock showed, even a time before earlier receipts'.

**Fix.** A backend reads its keys' time with `ReadDate`, which counts on from the latest receipt if the clock has gone back. A receipt is never older than its key. So a receipt that is rebuilt from its key is safe too, and no table changed.
A ledger's first receipts have nothing before them. They are spared because the clock's correction leaves a long stretch with no receipt. [The design](../ages-and-wrong-clocks.md) has both rules and the options.

**Cost.** A backend's regular reading of each part makes about three more look-ups in an index, and a claim makes none.
If a clock was fast by under 30 days, later receipts are dated ahead too, by less and less, for twice as long as the error. If it was fast for over 4 days, or for a ledger's very first receipts, that holds for any error, since it looks just like a clock that has turned slow. Those photos are erased late.
A backend of cf46680e still dates its own receipts by the clock alone.

**What failed.** A model's test of the first fix found three faults.

- Dates counted on at full speed, and gained a tick at each reading. So under steady uploads they never came back to a clock that had been corrected, and with 24 backends their lead grew by a tenth of a second each second.
- A step back of two minutes sent them to the latest receipt of all, even one that had been passed over as ten years fast.
- Any receipts that lay 30 days ahead were taken for a fast clock's, if one lay in the past. So one early trial photo let a slow clock lose a new photo again.

**Test.** The case of this name, `dates-stay-ahead-of-a-corrected-clock`, `slow-clock-in-a-quiet-past-loses-a-photo`, `slow-clock-dates-a-ledgers-first-receipt`, and the seeded tests in `crates/homing-ledger/src/rules/dates.rs`.
