# Large kept updates stop a backend's use of the ledger

**Found by** the independent test of the fix for budgets. The test of stress and hostile input had suspected it.

**How it showed.** An update of 64 kB was kept for 200 drivers, over a link of 10 Mbit/s to the ledger. No try ever kept one. Meanwhile 7 photos of 10 were refused, and the lease went unrenewed. Release a895c637 did the same.

**Cause.** A round trip was bounded in statements alone. It took longer than the ledger is given, and failed with all that shared it.

**Fix.** A round trip takes 512 KiB of values that are larger than a small item. Requests with none pass those that wait.

**Cost.** Updates of over 4 KiB are kept at 512 KiB in a round trip to each part of the ledger. Answers from the ledger are not bounded by this.

**Test.** The case of this name.
