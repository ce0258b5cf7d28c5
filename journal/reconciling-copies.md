# Unknown is neither equal nor different, and erased stays erased

**The problem.** `import`, `recover`, `verify` and a phone's repeat each compared an object with a receipt in its own way. One took a missing digest for a difference, another took missing headers for a match, and `recover` went by files' times.
`delete` knew of three places that hold an item's bytes, and there are more.

**One judgement.** `reconcile.rs` says whether a copy is spare, mends, differs or is unknown, and fills in a row's digest and headers. `tools/rebuild.rs` chooses among the objects of an item that has no row, and `tools/places.rs` lists every place.

| Question | Options | Choice |
|---|---|---|
| Which of two writes had a lost receipt? | The oldest is wrong whenever the first backend died before its claim, and a copy changes the times. Letting a repeat decide favours the loser, since only its phone still sends. | Neither. The row names both digests and refuses all others, until the operator removes one. The last release takes that row for a missing photo, and waits. |
| Does a lone write of other bytes replace a receipt whose photo is gone? | Always would let a refused orphan replace a lost photo. | Only if a folder's link leads to it, or it is newer than the ledger in a store that is no copy, and that has given a receipt since its last recovery. Otherwise it is `undecided`, and is never cleared. |
| Does a repeat mend a photo that has no digest? | The same size alone would give a rival the receipt. | Only if what is left is its start. A backup that has it under the same key is believed. |
| How does a forgotten photo's link stay erased? | Barring the link's name would also bar the next photo's. | Forgetting bars a key that is made from the digest. |
| How long does a bar's row last? | For good lets one driver fill the ledger. An hour lets `recover` find bytes that were never deleted. | Until the deletion is confirmed, and an hour more. |
| How far back did a ledger go? | A column in `head` needs a migration. | To the last receipt that came with its headers, which no rebuilt one does, in the earliest part. |

**Cost.** A repeat or a refusal takes one more commit. `delete` lists the driver's objects, or the whole store. A forgotten photo leaves two rows. `recover` reads each photo that it announces.
An undecided delivery waits for the operator. A folder's backend reads the leases every 5 s, and the last minute's receipts when it starts or another goes.

## What cannot be fixed

**What lived only in lost commits.** Take two runs from one backup. In one a driver is then revoked, or a small item stored, and in the other nothing happens. Neither writes a photo, so after the restore `recover` sees the same photos and rows in both. A stream of events may still have the small items and headers, but `recover` does not read one.
It now says what to repeat in every case, `import` of a newer folder brings such things back, and a repeat fills in headers.

**A lone orphan.** A backend that dies before its claim leaves the same object as one whose commit is lost, so `recover` gives both a receipt. It is a whole photo that the driver sent for that delivery.

**A photo that MinIO hides.** Release 0.2 made twins of such photos, and a migration finds those. With no twin, no listing of all drivers differs from that of a bucket without the photo. It is found once its driver is named or sends anything for that delivery.

**An independent reader's verdict.** All three hold: on MinIO, listings of both versions of the API and of objects' versions, with and without a delimiter, show no trace of the photo.
