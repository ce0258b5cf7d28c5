# A damaged owner file gives photos away

The independent test of the clients found it. One bit flipped in `v1/driver`, Bob opened Ann's folder, and her photo was stored as his.

**Cause.** A file that held no valid name was taken for a missing one.

**Fix.** An empty file beside it has the driver and a checksum in its name. That decides, and the first file is mended from it. In a folder that has none yet, a damaged name fails the open if any item is there.

**Not chosen.** A checksum inside the file would tell of the damage, and lock the driver out of their own photos.

**Cost.** One more empty file.

**Test.** `faults/run damaged-owner-file-gives-photos-away`, and `no_damage_to_the_name_gives_a_folder_away_or_locks_its_driver_out`.
