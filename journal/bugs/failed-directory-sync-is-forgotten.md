# After a directory's sync failed, the retry got a receipt for a name that was not on the disk

Status: fixed

The independent test of the store found it. On ext4 with no journal, the retry found the photo in the cache and synced again. Linux reports a write
error once and then counts the block as clean, so that sync wrote nothing.

A new file or directory carries the sticky bit until a sync of its name has succeeded, through a descriptor that was opened before the name was
written. Whoever finds the bit writes the name anew: a photo is replaced by a synced copy of the same bytes, and a directory, which is still empty, is
made again. The bit is there from the start, so it needs no write after the failure, and other backends and later runs see it. Three other ways were
rejected. Unlinking after a failure can destroy a photo that another backend has just confirmed. A lock lets a paused backend hold up the delivery.
Renaming a second link of the file over its name does nothing, by POSIX.

It costs a `chmod` for each photo, and two syncs for a driver's first. One case is left, by reading, on a file system that carries on after a failed
write: two backends store the same photo at once, the first one's sync succeeds, and the second replaces the name and then fails its own sync. The
name stays in doubt, but no retry may come to write it again.

Tests: `a_name_whose_sync_failed_is_written_anew_before_a_receipt_rests_on_it`, `a_photo_in_doubt_is_not_replaced_by_another` and
`writers_that_race_to_make_a_drivers_directory_all_succeed`.
