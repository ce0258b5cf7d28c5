# A move into a bucket revived a withdrawn JWT key

Status: fixed

**Found by** a model's test of the operator's tools. No release had it.

**How it showed.** After `homing keys withdraw-jwt-key`, and a move of the folder into a bucket by the manual's steps, the key's JWTs got receipts again.

**Cause.** `import` names each table that it carries, and the newer table of signers was not among them.

**Fix.** `import --final` carries the withdrawals, and any key set that the source fetched later. An import of the store's own backup does not, since that would bring back a withdrawal that has been undone. It costs one more table's copy.

**What failed.** At first every `import` of the move carried them. A model's test showed that a withdrawal which was undone between two imports then came back.

**What stays.** The list of token keys is not carried, since `create` records it from the operator's file. If the keys change between `create` and the move's end, backends with the new file are impaired until it is recorded again.

**Test.** `move-into-a-bucket-revives-a-withdrawn-jwt-key` and `move-brings-back-an-undone-withdrawal`.
