# MinIO hid photos whose names end in `__XLDIR__` from `photos list`

Status: fixed

The independent test of the store found it. MinIO uses that ending for directories. It lists such a delivery under a shorter name, and such a driver
not at all.

The photo keeps its key, and a pointer to it is written first under `v1/hidden/`. A listing asks for each key that has a pointer, and for the key that
it may be shown as. Escaping the name was rejected, since backends of two releases would then race for two keys and both give receipts. A photo that
0.2.0 stored under such a name has no pointer until it is sent again, and S3 has no call that finds it without the driver's name.
On MinIO, listings of `v1/photos/` and of its versions, with and without a delimiter, all left the driver out. Only a prefix with the whole name showed it.
So a migration cannot find it either. With the ledger, an upload of that delivery records it first, and so does every command that names the driver: `list`, `read`, `delete` and `verify`.
Only a command about all drivers can lack it until then. `faults/run old-hidden-photo-is-not-listed` checks that.

It costs one more request for each listing, and two for each such photo.

Test: `names_that_minio_hides_are_asked_for_and_so_are_those_it_shows_instead`.
