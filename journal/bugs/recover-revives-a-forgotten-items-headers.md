# `recover` gives a resent item the headers of the one that was erased

**Found by** the independent test of the store's procedures.

**How it showed.** An item was deleted with `--forget`, and sent again with the same bytes and other headers. The ledger went back to before that, and the operator followed steps 1 to 5.
`list` and a new event gave the new key with the erased item's `content-type`, which that receipt never had.

**It breaks** E2's true headers, and "erased stays erased". The manual says that later headers are lost, but not that wrong ones take their place.

**Cause.** In `rebuild.rs`, `choose` copies the old row's `extras` to a later write of the same bytes. That is right for a mend, and wrong for an item that was sent again. The row takes the later time, so the repeated deletion spares it.

**Fix.** `recover` [gives no receipt another write's time](redated-receipts.md), so the repeated deletion erases the old row with its headers.

**Test.** The case `recover-revives-a-forgotten-items-headers`. In its control, the second item has other bytes too.
