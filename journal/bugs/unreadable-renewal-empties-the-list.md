# One unreadable directory of renewals made `photos list` print no photo

Status: fixed

The independent test of the store's fixes found it. One driver's directory under `v1/renewals/` belonged to root. The command named it and exited with 2, but printed nobody's photos.

**Cause.** Since [a listing reads the renewals first](since-misses-a-late-receipt.md), their first error ended it. An error under a folder's `v1/hidden/` did the same.

**Fix.** A listing keeps the renewals that it could read, gives an error for each of the others, and goes on to the photos. The command still exits with 2, since `--since` may lack a photo that is dated too early.
A folder hides no name, so its listing does not read `v1/hidden/`. A bucket's listing still ends at an error there, since it could otherwise show a photo under a wrong name.

**Cost.** None.

**Test.** `a_folder_lists_its_photos_whatever_else_cannot_be_read`.
