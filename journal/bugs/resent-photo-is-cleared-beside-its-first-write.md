# A resent photo was lost if the store's backup had kept the forgotten one

**Found by** the independent test of the fix for restores.

It breaks P10. A photo was forgotten and sent again. The store's backup had both writes, as `aws s3 sync` leaves them. `recover` kept the first and cleared the second, and the repeated deletion then erased the first. a895c637 has it too.

**Fix.** The second write stays until the repeated deletion shows what it was. A first fix gave the receipt that write's time, and [brought three bugs](redated-receipts.md).

**Tests.** The case of this name, and `resent-photo-is-cleared-beside-an-unrecorded-write`.
