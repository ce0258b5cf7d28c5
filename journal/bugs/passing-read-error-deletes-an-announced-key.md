# A passing read error made a repeat delete an announced key

**Found by** the independent test of [the fix for rotten photos](repeat-cannot-mend-a-rotten-photo.md), which brought it.

It breaks E2. A bucket failed to serve a sound photo while it served the label. A repeat took the photo for lost, gave it a new key and a second event, and deleted the key in its first.
`import` and `verify` had the opposite fault: they took such an error for a passing one, and mended nothing.

**Cause.** No error shows whether an object is damaged. MinIO gives one code for rot and for disks that are away.

**Fix.** `reconcile` writes the copy's bytes under the receipt's own key, which is right in both cases, and then reads them back. The ledger does not change. A repeat, `import` and `verify` share that.
It first reads the copy, so a store that fails for every object is left alone. Afterwards it reads the row, and deletes what it wrote if the photo was erased meanwhile.

**Set aside.** A new key that leaves the old object still gives a second event, and the next `verify` would clear the old one.

**Cost.** On Garage an interrupted write can erase what its key held. The phone then gets no receipt and its copy stays, so its next try or `verify` mends the photo.

**Tests.** The case of this name, `import-cannot-mend-a-rotten-photo` and `verify-cannot-mend-a-rotten-photo`.

**An independent reading.** If a bucket fails to serve a key even after it is written again, the repeat waits, and each try leaves a copy for `verify`. That was 8 copies in 40 s. Discarding them would drop the only readable bytes of a photo whose phone may never return. `repeats-of-an-unreadable-photo-pile-up` shows it, as an expected failure.
