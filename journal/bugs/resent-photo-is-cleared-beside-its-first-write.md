# A resent photo was lost if the store's backup had kept the forgotten one

**Found by** the independent test of the fix for restores.

It breaks P10. A photo was forgotten and sent again. The store's backup had both writes, as `aws s3 sync` leaves them. `recover` kept the first and cleared the second, and the repeated deletion then erased the first. a895c637 has it too.

**Fix.** A receipt takes the time of the last write of its bytes that the ledger may have lost. It keeps its key, since the second write may be a dead repeat's, and consumers know only the first.
If it was such a repeat's, a deletion by age comes that much later. A second `recover` may print that time as the ledger's last, so the manual says to go by the first.

**Tests.** The case of this name, and `resent-photo-is-cleared-beside-an-unrecorded-write`.
