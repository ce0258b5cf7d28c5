# A receipt could be false if the store's address alternated between stores

Status: fixed

It was found while designing [the store's proof](../proving-a-shared-store.md). A photo's request reached one store, and the step that followed reached the proven one.

**Cause.** Nothing tied the two requests to one store. Reading the photo back would not, since that request can go astray in the same way.

**Fix.** After each write the service copies the photo into a directory that holds a copy of a step, and one listing must show both. Each copy is made by one request under a fresh name,
so only one store has it. The answer then follows from the copy: its tag is the photo's MD5 on most services, and otherwise it is read. See `trail/locate.rs`.

**Cost.** Each photo in a bucket takes a copy, a listing and a deletion more, and room for two for a moment. A service whose tags are not MD5s also sends each photo back.
[The proof's page](../proving-a-shared-store.md) has the rates. Folders are not affected.

A backup of the bucket had the copy of the step too, until that was [made for each batch](copied-anchor-gives-false-receipts.md).

**Mirrors cannot be told apart.** While a mirror keeps up, two services answer every test as one store does. Let it then fall behind, and send two photos for one delivery to one service each,
along with every other request of their backends. Each backend sees a sound store in which it is first. A mirror that has the steps and lacks a photo is [a restore under way](restore-under-way-gives-receipts.md).

**Test.** `faults/run address-alternates-between-stores`.

**Since [the ledger](../receipts-by-ledger.md).** The ledger refuses a rival whichever bucket a request reaches. A write that goes astray is a bucket losing what it acknowledged: `homing photos verify` names it, and a repeat mends it.
