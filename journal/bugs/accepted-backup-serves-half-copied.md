# After `create` on a backup, its copy gave receipts while half copied

Status: fixed

The independent test of the operator's tools found it. The backup was copied in key order into a new bucket. A delivery got a second receipt, and the copy then overwrote that photo.

**Cause.** An acceptance excused every earlier step, wherever it had been given. The backup's was later than the fleet's last step, and arrived before the photos.

**Fix.** An acceptance and its extensions are named for the origin of the store where they were given, and excuse nothing elsewhere. That name replaces the separate record of accepted origins.
The plain number that release 0.2 reads is still written, and excuses only steps that have no origin. Asking only whether this store had ever been accepted was set aside, since a bucket may be created before it is filled.

**Cost.** The `create` of release 0.2 no longer excuses a later release's steps. A settled fleet makes no more requests.

**Test.** `an_acceptance_of_a_backup_excuses_nothing_in_a_copy_of_it`.
