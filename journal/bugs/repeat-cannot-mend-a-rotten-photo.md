# A photo that the bucket's disk has damaged is not mended by a repeat, which is refused without end and leaves another copy each time

**Found by** the independent test of the ledger.

**Kind:** broken promise. **It takes** an ordinary fault.

The promises, in docs/photo-store.md: "Sending the same photo again gets another receipt", and of `missing` and `damaged`: "The receipt's photo is gone, or has other bytes. A repeat or an `import` mends it."

Steps: a phone stores a photo on MinIO. One block of 4 kB of its file on MinIO's disk is zeroed. The phone sends the same photo again.

Expected: a receipt, and a photo that can be read. Got: no answer in 45 s. The backend writes the good bytes, refuses them, and leaves them as an orphan. The bucket then had 8 copies, and the receipt still named the bad one. `verify` exits with 2 and counts it as "unchecked".

It showed in 4 of 4 runs. The control, where the object is deleted, showed it in 0 of 4.

Cause: crates/homing-store/src/rules.rs:55 mends only if the old key reads as absent or as other bytes, and passes on any error. But MinIO keeps checksums, so it never gives other bytes. It answers 503 `SlowDownRead` each time. On Garage, a repeat worked in 2 of 2 runs.

By the code, a folder's file that gives `EIO` takes the same path. So do `verify`'s mending from an orphan, and `rotten_piece_holds_its_photo_for_good`.

**Fix.** A repeat takes the old object for lost if it fails to read twice, while the label reads before and after the second try. The digests are equal, so a wrong guess costs only a second event. `verify` still counts such a photo as unchecked.

**Test.** The case `repeat-cannot-mend-a-rotten-photo`.
