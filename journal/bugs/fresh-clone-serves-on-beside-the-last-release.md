# A fresh clone served on beside backends of the last release

**Found by** the independent reading of [the proofs about clones](../proof-after-the-write.md#what-no-backend-can-tell).

**How it showed.** The first upgraded backend came up on a fresh clone, which it cannot tell from the store. It went on giving receipts after a backend of 0.3.0 had stored a photo that the clone lacked.

**Cause.** It looked for the newest photo only as it joined, and each of its marks then covered the later ones.

**Fix.** A mark's writer looks for the newest photo since the last mark that has a key of 0.3.0. If that is missing, the mark is dropped, and the backend must join again, which fails for the same reason.
This release's own photos are left out, so a store that loses one of those does not stop the fleet.

**Cost.** One more read of each part for each mark. The clone gives receipts until its next mark, so `create` the original and `import` the clone. A store that loses a photo of 0.3.0 before a mark has covered it needs `create`.

**Test.** The case of this name.
