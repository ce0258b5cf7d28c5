# Proving that a store is the fleet's

**Problem.** A backend on an empty disk lost 131 of 990 photos with receipts, and one on a disk 3 s old lost 85 of 1,014.

| Option | Why not, or why |
|---|---|
| An ID in the store, compared in heartbeats | A copy has the same ID |
| Every backend writes a fresh mark each second | 400 writes a second, where three Garage nodes take 80 |
| A newcomer's random mark, witnessed in the store by a proven backend | Chosen. No copy holds the witness, and a settled fleet writes once in five minutes for each backend |

A heartbeat's answer carries four notes drawn at random. So about four backends see a newcomer in each beat, whatever the fleet's size,
and nobody has to be elected to witness. Three backends on one machine were all proven within 0.4 s of the first.

A fleet that starts from nothing has no witness. Requiring two backends would shut out a fleet of one, so a backend that is alone
passes, unless its folder's inode shows a copy or proven backends have passed it over for 15 s. Backends with a disk each all stop,
since none can show more than another.

**A lone backend** once passed on any store that had the right inode, such as a snapshot of the whole disk. Now each backend leaves a step
in the store every minute and notes it in its own state, which costs 400 backends 20 requests a second. Steps are separate objects, since
a write that timed out could land late and turn one counter back. Any later step serves, so a backend's old disk shuts nobody out.
Balancers could remember too, but they start with no state, and a fleet of one machine loses theirs with the backend's.

**A wrong guess.** We checked a folder's identity only before a receipt. The audit swapped a running backend's folder, and got a final
`Conflict` from a photo that was only in the wrong one. Every answer now needs the check, and so does every write.

## A witness for the wrong folder

The audit mounted a clone of the folder over the store of two running backends. 17 deliveries then got receipts for two photos each. One backend noticed the clone, doubted it, and wrote a new mark there.
The other looks only every 2 s and had not noticed. Its photos were refused, because each is checked against the folder's identity, but its witnesses were not. So it vouched for the first in the clone, and the first then vouched for it.
Earlier runs of that story had passed, since the two must look a few hundred milliseconds apart.

A witness's file is now made, then the identity is checked, and then the file is renamed into place. A folder that is mounted after the check lacks that file, so the rename fails.
Putting the inode in the witness's name would have been simpler, but would shut out file systems whose inode numbers differ between machines.

## Evidence in place of a vote

The design above let sampled opinions outweigh evidence. A witness overrode a missing step, a majority of four notes overrode a proven backend,
and doubt latched. Each gave false receipts or none for good (see the bugs that link here). The vote and the latch are gone, and one rule is left:
**a backend answers only from a store that holds every step that it knows of, and only an operator excuses a missing one.**

| Choice | Why | What was set aside |
|---|---|---|
| A step between every write and its answer, shared by the writes that end together | No state of the store has the step without the photo | Checking a step from the last minute leaves that minute open. Using the last photo as a step stops the fleet when someone deletes that photo. |
| A step is a rename or a copy of the one before | One request both tests the store and moves on, so a step cannot be planted in a wrong store | A read and then a write can reach two stores |
| Two groups that have used different stores both stop | Either may have given receipts that the other lacks | The larger group, or the older, can be the wrong one |
| Balancers hand out the greatest note of each standing, and set silent backends apart | No sample shows that nobody is proven | Collecting every note takes ten minutes with 400 backends |
| The step is the start of the mark's name | Release 0.2 reads the note, witnesses it and finds its mark, so a fleet upgrades node by node | A new form of note would let two old backends found a store beside new ones |
| An acceptance is dated by the store's clock, and later steps are numbered above it. A waiting backend's mark tells `create` how far to reach, which needs no clock. | Operators' clocks were an hour out | Taking any acceptance that is new to a backend would take every store that was ever created |
| An acceptance names the store, the steps and the waiting marks that `create` saw | [It is copied with the rest](bugs/accepted-backup-serves-half-copied.md), and [can come back](bugs/checks-last-accepts-itself.md) | Remembering the last acceptance fails for a backend with no state |
| Only `create` writes an acceptance | A backend that extended one [could do so long afterwards, in another store](bugs/stale-accepted-mark-accepts-a-later-copy.md) | A fresh mark at each new loss misses a loss that the backend has not yet heard of |
| Each proof begins a new trail | Two backends may start from one image of a disk | |

Only the latest step needs to travel. A backend posts one in its note [before each batch of receipts](bugs/young-copy-gets-receipts.md), and an idle one each minute.
Balancers keep the greatest note on their disks, which covers [backends that all lose their state](bugs/a-fresh-fleet-accepts-a-wrong-store.md).

**The model.** `proof/tests.rs` runs fleets of 1 to 12 backends through wrong, old and empty stores, lost and old state, restarts, missed acceptances, partitions and wrong clocks.
It found two faults in the first draft, both of one note hiding another. Doubted backends announced their own steps, and the greatest hid the one step that the
store lacked. And the greatest silent note was chosen by standing, which hid a founder's later step.

**What no design can see.** A lone backend with no memory, on a copy, receives exactly what it would receive on the store, so it must either take both or refuse both.
Refusing would make every fleet without lasting disks wait for an operator at each cold start. Likewise a backend learns of another's receipts only through a balancer
that both reach. A photo and its step are two requests, since S3 has none that writes one key on the condition of another, so [a listing ties them together](bugs/address-alternates-between-stores.md). It shows the steps of the photo's own batch, so that [no backup passes](bugs/copied-anchor-gives-false-receipts.md).

**Why a backend with no memory waits beside a silent one.** Take two histories. In the first, a machine is lost, and a new backend starts on the fleet's store.
In the second, that machine is only cut off and goes on giving receipts, and the new backend starts on a snapshot that was taken just after the last heartbeat.
The backend has the same disk, hears the same notes and reads the same objects in both, for as long as the partition lasts, so no waiting time tells them apart.
A receipt in the second can be a delivery's second. So it must refuse in both, until the balancers' verdict, a witness or an operator tells it which history is true.
A backend that remembers the location is different, since it goes wrong only if the operator's address leads to two stores at once.

**Two more wrong guesses.** A step's request was first given up after 3 s and made again, in case it was lost. On a throttled bucket every try then timed out, and
`slow.py` stored 2 photos where release 0.2 stored 62. Earlier tries go on beside later ones, and two runs stored 76 and 99. And the audit mounted a clone between a photo's
check and its step, so the real store lacked that step and the fleet stopped. A folder's step is taken through a handle that is opened before the folder is checked.

**Cost.** A receipt waits for one more durable write: a rename and a sync in a folder, or a copy and then a deletion in a bucket. Writes that end together share it.
A look reads a bucket's label and the latest steps, which is about three requests every 2 s in place of one. A fleet that starts from nothing gives its first receipt about 2 s later.
These are photos a second from two backends, in two runs of 4 s on a busy machine, so they give only the size of the cost.

| Store | One phone, release 0.2 | One phone | 32 phones, release 0.2 | 32 phones |
|---|---|---|---|---|
| Folder | 207, 155 | 137, 163 | 1,760, 1,085 | 698, 2,112 |
| MinIO | 61, 26 | 29, 21 | 323, 304 | 255, 265 |
| Garage | 10, 11 | 7, 9 | 41, 15 | 16, 16 |

Waiting for the balancers, reading a key before writing it, and tying a bucket's photo to its trail were added later, and cost this much more.
These too are photos a second from two backends, in two runs of 4 s on a busy machine.

| Store | One phone, before | One phone | 32 phones, before | 32 phones |
|---|---|---|---|---|
| Folder | 144, 63 | 42, 37 | 804, 1,393 | 520, 264 |
| MinIO | 22, 56 | 12, 18 | 738, 270 | 174, 96 |
| Garage | 3, 3 | 2, 2 | 8, 10 | 6, 7 |

The earlier build was optimized and the later was not, so the table overstates the cost.

[Anchors for each batch](bugs/copied-anchor-gives-false-receipts.md), [claims on every service](bugs/service-begins-to-overwrite.md) and [waiting for the balancers' disks](bugs/killed-balancer-forgets-the-last-second.md)
were measured together, in the same way, with both builds optimized. A folder pays only for the last.

| Store | One phone, before | One phone | 32 phones, before | 32 phones |
|---|---|---|---|---|
| Folder | 47, 47 | 46, 47 | 814, 518 | 632, 660 |
| MinIO | 32, 28 | 19, 20 | 218, 187 | 134, 129 |

An independent test measured three more costs of those changes, which were kept because a false receipt is worse.

- A nearly full bucket stores a photo that fits only once, and gives its receipt only when there is room for the copy. Putting an empty anchor beside the photo would avoid that,
  but every reader of `v1/photos/` would see it, and it proves nothing on a service whose tags are not MD5s.
- A phone that waits for its receipt has nothing in flight, so it notices a killed backend only at its keep-alive, after 20 s. That befell 23 of 23 uploading phones, and 5 of 17 before.
- Each batch leaves a step and a mark for about 12 s, since backends of 0.2 stop if they miss a mark. Three busy backends kept 1,347 objects, and a restart left 1,275 behind.

**Upgrade.** Six backends went from release 0.2 to this one and two went back, one at a time under raced uploads, on a folder with the balancers first and on MinIO with
the balancers last. Each of 7,410 deliveries had one receipt and a photo. Driven by the same model, the old proof gave a false receipt in 35 of 36 stories, and this one in none of 6,000.
