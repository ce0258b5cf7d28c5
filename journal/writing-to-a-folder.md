# Writing photos to a folder

`object_store` reads and lists folders, but our own code writes them. Its writer would make a deleted store anew, leaves files
readable by other users, and cannot both stream a photo and refuse to replace one.

The first benchmark gave a third of the bare client's rate. Each change was timed beside it with 64 writers, in three runs on a busy
machine with ext4 and no journal (`load write --writes homing`, photos in 2 s).

| Change | Before | After | Bare client |
|---|---|---|---|
| Skip the sync of `v1/photos` when it has not changed | 2,048, 1,222, 1,481 | 1,009, 1,133, 1,299 | 2,353, 3,886, 4,148 |
| That, and a link in place of the rename | The same | 1,129, 1,065, 1,090 | The same |
| The first, and 64 directories under `incoming/` | 1,344, 1,294, 2,726 | 5,858, 5,390, 5,868 | 3,815, 8,803, 5,894 |

The two guesses gained nothing and were dropped. Writers were waiting for each other in the one directory.

Uploads gather in blocks of 32 KiB, which are granted from a driver's share and then from the backend's. Reserving a photo's whole size
would have let slow phones fill the budget. An upload that cannot get a block writes out those that it has, so uploads cannot deadlock.

## The third sync is not the bottleneck

With the ledger, a backend reached 0.67 of the bare rate, and we blamed its third sync, which is for the link in `v1/photos`. So each suspect was taken out in turn, by the switches in
[the patch](writing-to-a-folder.patch). These are single runs of 3 s on a quiet machine with ext4 and no journal, with 192 phones and four workers. Two more rounds ran out of time and gave no figures, so small differences mean nothing.

| Variant | Photos a second | Of bare | CPU, ms a photo |
|---|--:|--:|--:|
| The bare client | 5,129 | 1 | 1.53 |
| The backend | 2,869 | 0.56 | 2.60 |
| Eight workers and 256 phones | 2,883 | 0.56 | 2.91 |
| The link is not synced, which gives up its durability | 3,309 | 0.65 | 2.36 |
| No link at all | 3,600 | 0.70 | 2.17 |
| A link and an unlink for the rename, which takes a lock on the whole file system | 2,543 | 0.50 | 2.68 |
| The unfinished file lies beside its key | 2,926 | 0.57 | 2.61 |
| `fdatasync` | 3,065 | 0.60 | 2.50 |
| One `syncfs` for all who wait | 2,443 | 0.48 | 2.51 |
| That, with no rename, eight workers and 256 phones | 2,839 | 0.55 | 2.41 |

None was kept. Even with the bare client's two syncs, the share is 0.70, and only about 16 of the 192 photos were waiting for the disk at any time. Our next guess is SQLite's one thread, which takes a tenth
of the CPU, or about three quarters of a core at this rate, and also waits for its own syncs. The patch has switches for its batches, checkpoints and syncs, which have not been timed.

A profile on a busy machine gave the workers 47% of the CPU, the store's threads 24% in the kernel, SHA-256 10% and the ledger 10%. The bare client alone takes more than the goal of 1 ms.
A photo for a bucket was hashed twice, once for its claim and once for the request's checksum. The claim now uses the checksum. By that profile it saves about 0.25 ms, but it was not timed.
