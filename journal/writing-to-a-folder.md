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
