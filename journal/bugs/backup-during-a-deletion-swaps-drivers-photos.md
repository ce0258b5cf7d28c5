# A backup that overlaps a deletion restores one driver's erased photos as another's

Status: partly fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** A folder may be backed up with `cp -a`, and what was erased stays erased.

**How it showed.** `delete --driver bob` ran during the copy, and Ann then sent 200 photos. After a restore by the manual, 44 to 193 of her deliveries served Bob's photos, with receipts. `cp` and `recover` exited with 0, and repeating his deletion missed them. It showed in 9 runs of 9 on ext4.

**Cause.** Every photo has two hard links, so `cp -a` remembers its inode. `delete` frees that inode, a new photo takes it, and `cp` links the new name to the old bytes.
The ledger's backup is older than the new photo, and a key holds no digest. So `candidates` in homing-store's `tools/rebuild.rs` trusts whatever has the key. `tar` and `rsync -H` may do the same.

**Fix.** The manual's copy no longer keeps hard links, so no new backup has the fault. That doubles a folder's backup, since each photo has two names.
For backups that exist, `recover` and `import` first look for a file that has two items' names (`tools/shared.rs`), which no write makes. Such a name counts only if its item's row has that digest.
`recover` sets the others aside and exits with 1, unless they are [equal photos that a tool has joined](recover-deletes-deduplicated-photos.md). So the second `recover` finds nothing to trust, although the deletion has removed the sign.
If the restore has parted the links, the files still have the same bytes and time, and the wrong one's key is over 4 s later than that time.

**What it cost.** One more listing of the folder, and 16 bytes of memory for each file. Joined photos that cannot be told from a swap wait for the operator. An erased photo that was set aside under another driver's item stays there until the operator deletes it.

**What was set aside.** A digest in each key would prove whose the bytes are. But cf46680e must still parse the key, whose only free bits are the 32 that keep it unique, and it would not help the backups that exist. Equal bytes alone prove nothing, since one photo may show two parcels.

**What is left.** No sign remains if a restore parts the links and also resets the times, or parts them where the wrong name is only in `v1/photos/`, which has no key's time.

**Test.** `backup-during-a-deletion-swaps-drivers-photos`, and `tests/folder/backups.rs` in homing-store. tmpfs reuses no inodes, so they make the link that `cp` would.
