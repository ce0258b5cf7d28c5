# `import` sets the true photo aside, after `recover` has given its receipt to half of it

**Found by** the independent test of the store's procedures.

**How it showed.** A disk failed during the manual's backup, which was left with the start of a photo that is newer than the ledger's backup. Step 3 gave those 131,072 of 200,000 bytes the receipt.
Step 4 imported the old folder, which has the whole photo under the same key, and a ledger with its digest. `import` called it a conflict, exited with 1 and set it aside.
Then `recover` called all photos whole, `read` gave the half, and the true photo was refused as a different one.

**It breaks** P10, R1 and M13, and step 4 of the restore.

**Cause.** `recover` takes a rebuilt row's digest from the file. In `Taking::prepare`, a row gives way only if its key differs, so `compare` judges the true receipt by that guess.

**Fix.** No two photos have one key. So a rebuilt row gives way to a source's receipt of that key. The photo is announced anew, and the wrong event is dropped if it still waits. Longer bytes that no ledger vouches for make the delivery [undecided](import-pads-a-sound-photo.md).

**Test.** The case `import-sets-aside-what-recover-got-damaged`. In its control, the backup has none of that photo.

The case `recover-keeps-the-digest-of-half-a-photo` covers a whole photo that is copied into a bucket over its start.
