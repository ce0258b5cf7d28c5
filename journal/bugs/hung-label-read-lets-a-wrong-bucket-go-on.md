# A hung read of the label let a wrong bucket go on

**Found by** the independent test of logins.

**How it showed.** While reads of the label hung, a wrong bucket gave receipts for 32 s.

**Cause.** The last verdict stood while the next look was under way.

**Fix.** No receipt rests on a look. A proof that is a second late gets company, so one lost request stops nothing for long. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The case `hung-label-read-lets-a-wrong-bucket-go-on`.
