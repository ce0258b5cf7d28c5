# A repeated deletion silently missed photos of release 0.3

**Found by** the independent test of the fix for restores. A store was restored with new file times, and its ledger went back. `delete --before` then spared an erased photo, and exited with 0.

**Cause.** That release's keys [hold no time](../time-in-a-key.md), so a rebuilt receipt has the time of the copying.

**What cannot be fixed.** In one run the photo came before the deletion, and the backup kept it. In the other it came after. The key, the bytes and the restored ledger are the same, so either choice is wrong in one of them.

**Fix.** `delete` says that it does not know. If its `--before` lies between the ledger's last receipt and a recovery, it names each such photo that it spares, and exits with 1.

**Test.** The case of this name. `repeated-deletion-leaves-an-undated-photo-to-the-operator` is an expected failure, which shows what is left.

**An independent reading.** The proof holds. Such a key names the ledger's age, but a deletion need not change that.
