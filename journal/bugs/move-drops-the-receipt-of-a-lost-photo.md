# A move dropped the receipt of a lost photo

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** Another photo got that delivery.

**Cause.** `import` recorded no row without its bytes.

**Fix.** It records the row, and still reports the loss.

**Test.** The case `move-drops-the-receipt-of-a-lost-photo`.
