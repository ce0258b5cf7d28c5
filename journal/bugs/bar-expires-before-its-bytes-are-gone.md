# A bar could expire before its bytes were gone

**Found by** a review of the known limits.

**How it showed.** By the code, `recover` could give a refused photo a receipt.

**Cause.** A bar's row lasted an hour, whether or not the deletion had happened.

**Fix.** It lasts until a second commit confirms the deletion. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** `a_bar_outlasts_its_bytes_and_no_more`.
