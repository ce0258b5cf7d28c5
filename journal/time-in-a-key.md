# A photo's key says when it was written

**The problem.** A receipt that `recover` rebuilds had its file's time, and a copy of a bucket always has new times. A repeated deletion then missed an erased photo, or erased one that had been sent again. Deleting by age also started anew.

| Option | Verdict |
|---|---|
| The object's metadata | Tools that copy a bucket drop it, and so does a copy into a folder. |
| A record of each deletion in the store | The store's backup can be older than the deletion. |
| The time of the copy's last mark, as a bound | A copy takes time, and marks are copied before photos. |
| A longer key | The last release's commands would take it for no photo's, and Garage limits the length. |
| The same 24 digits, shared anew | Chosen. `rules/keys.rs` in homing-ledger has the layout. |

The time is by the ledger's clock, as a receipt's is. A backend uses its own where that lies within what its last reading of the ledger's allows. A rebuilt receipt takes that time, since the store's clock may be wrong.

**Cost.** A key has 32 bits to tell it from others, where it had 64. They count up from a random start, so one process never repeats a key. Two processes must write one item in one sixteenth of a second, and then meet at odds of one in four billion.
The last release's `verify` takes such a key for a very young one, so it keeps the row of each that it clears. After 2^24 ages, which is eight years at the least, a ledger's keys have no time again.
