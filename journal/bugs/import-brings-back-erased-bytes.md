# `import` brought back an erased photo's bytes

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** A repeat had mended a photo in the time that a restore lost. The photo was deleted after `recover`, and an `import` of the damaged folder then wrote its bytes into the store, as `unclaimed`.

**Cause.** `import` [brings in a write that may have been resent](redated-receipts.md), and did so even for an erased item.

**Fix.** It leaves such a write in the folder, names it, and says to import again after repeating any `delete --forget`. The case `import-leaves-an-erased-and-resent-photo` follows that advice.

**Test.** The case of this name.
