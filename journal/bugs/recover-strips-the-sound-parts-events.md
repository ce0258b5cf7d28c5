# When a split's new part is lost, `recover` destroys the small items that the first part still has

**Found by** the independent test of the store's procedures.

**How it showed.** The second part was lost, and an empty database took its place. The first was sound, and had the headers and bodies of the moved drivers' earlier events. After `recover`, `homing.photos` gave those events with neither, and a small item's with a key that leads nowhere.
`recover` does say that a part's small items are lost, but these were there until it ran.

**It breaks** E2 and P10, and "which only this release's `homing photos delete` erases there" in `docs/ledger.md`.

**Cause.** `clear_remnants` drops a remnant unless its item has a whole row of the same time. A lost part has no row for a small item, and a rebuilt row has the time of its write.

**Fix.** A remnant now has its receipt's key, and `recover` drops it only if its row is erased or that key is barred as erased. `delete` reaches a remnant that has no row.

**Test.** The case `recover-strips-the-sound-parts-events`. In its control, the part is not lost.
