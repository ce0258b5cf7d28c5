# One driver can fill the store, which stops every driver's receipts

Status: fixed

The manual listed it as a limit. There is no quota, and nothing deletes photos.

**No promise asks for a quota.** P11 says that no peer can use up a node's memory, which the shares of each driver ensure, and that photos wait first when capacity runs out, which they do.
P10 holds, since a full store gives no false receipt. The threat model says that a driver's token can fill the store.

**Why none was added.** A backend cannot know a bucket's capacity, or how much a driver should send, so a quota needs a new setting and a count that all backends share.
It would also refuse an honest driver's photo for good while there is room. An operator can revoke the driver, and photos that fit are [stored meanwhile](store-stays-full.md).

**A bucket is also full one photo early.** A photo's claim, and then the copy that [ties it to its steps](address-alternates-between-stores.md), each need its room again for a moment. Both prevent false receipts.

**Tests.** `faults/run one-driver-fills-the-store` and `photo-needs-room-twice` show them.

**Since [the ledger](../receipts-by-ledger.md).** The commit of a receipt checks a daily quota and a total one, which is half of a folder's file system by default. The case passes with default settings.
