# The audit's photos outrun Garage on a busy machine

Status: fixed

The audit's `depot` story found it. The phone library queues 2.5 photos a second, and still had some when the story stopped it. In a full run at a load of 100 to 150 on 32 cores, 372 of its 713 photos
had no receipt. All 372 were whole in the phone's folder, and every receipt was true, so this costs time and no photo.

**Cause.** The requests were timed on the wire. Garage answered about 80 a second, most in 100 to 400 ms, where it takes under 30 ms at the story's start on a calmer machine. The fleet made 21,900 requests to write 1,074 photos,
which is 20 for each. Of those, 12 were under `v1/checks`, for the [proof of the store](../proving-a-shared-store.md), and they took 47% of Garage's time. Batches share a step, but at a few photos a second a batch has about one photo.
Once writes take over 4 s, a backend also gives the store at most eight at a time. The library's backend then stored about one of its photos a second.

**A second cause** showed in a run at a load of 30 to 90, which left 171 photos in the folder. The Garage node that had been wiped answered in 300 to 780 ms, and the other two in 35 ms.
Its backend's drivers waited up to 40 s for each receipt, and the others 1 s. They stayed there, because a backend sends its phones away [only when nothing works](../whose-trouble.md).
Two earlier short runs failed with the same split among the drivers.

**A busy disk is enough,** even in a short run, because the three Garage nodes sync every write to one disk. Each row below is one short run. Every photo that had no receipt was whole in the phone's folder.

| Where the story ran | Load at its end | Commit | Photos with no receipt |
|---|---|---|---|
| On the disk, beside another story and other work | Not noted | 60a90634 | 5 of 272 |
| On the disk, beside two more `depot` stories | About 40 | 9915a817 | 85 of 297 |
| The same | About 40 | 60a90634 | 227 of 279 |
| The same | About 40 | fd0d32a0 | 75 of 307 |
| On the disk, beside one more | 9 | 9915a817 | 36 of 275 |
| The same | 9 | fd0d32a0 | 130 of 276 |
| As the only `depot` story on the disk | 32 | fd0d32a0 | None, and every check passed |
| In memory | 18 | 9915a817 | None, and every check passed |
| The same | 18 | fd0d32a0 | None, and every check passed |

With three stories on the disk, some backends also started late, some drivers got no receipt after the last fault, and one backend ended its sessions because it could not read the revocations.
Since 9915a817, a new photo has the store confirmed twice and [takes three more requests](stray-read-overwrites-a-photo.md). That probably makes this bug easier to meet, but these runs are too few to say by how much.

**What would help.** Fewer requests for each receipt, such as longer batches at a slow store, and sending phones away from a backend whose store is ten times slower than the others'. Neither was tried.

**Test.** `STORIES=depot audit/run full` showed it in both of two runs on a busy machine. No promise sets a rate.
`faults/run slow-store-node-keeps-phones` shows the second cause, as an expected failure. Taking a slow store for a failed one would end sessions whenever a busy backend is slow beside idle ones,
which [the rule](../whose-trouble.md) was made to prevent.

**Since [the ledger](../receipts-by-ledger.md).** A receipt takes one request to the bucket, where it took about 26.
