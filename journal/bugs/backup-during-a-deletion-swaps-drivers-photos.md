# A backup that overlaps a deletion restores one driver's erased photos as another's

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** A folder may be backed up with `cp -a`, and what was erased stays erased.

**How it showed.** `delete --driver bob` ran during the copy, and Ann then sent 200 photos. After a restore by the manual, 44 to 193 of her deliveries served Bob's photos, with receipts. `cp` and `recover` exited with 0, and repeating his deletion missed them. It showed in 9 runs of 9 on ext4.

**Cause.** Every photo has two hard links, so `cp -a` remembers its inode. `delete` frees that inode, a new photo takes it, and `cp` links the new name to the old bytes.
The ledger's backup is older than the new photo, and a key holds no digest. So `candidates` in homing-store's `tools/rebuild.rs` trusts whatever has the key. `tar` and `rsync -H` may do the same.

**What to try.** No fix has been made. Put the start of the digest in each key, and rebuild no receipt from bytes that differ. Backups that were already taken need another sign, such as one file under two items' names.

**Test.** `backup-during-a-deletion-swaps-drivers-photos`, an expected failure. tmpfs reuses no inodes, so the case makes the link that `cp` would.
