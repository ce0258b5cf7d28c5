# With `[courier.s3]` set and `courier.photos` left out or mistyped, receipts came from the local disk

Status: fixed

The independent test of the operator's tools found it. Anything without `://` was a folder.

A folder is refused beside `[courier.s3]`, unless the command line names it, and so is one that starts with `s3:`.

A file with a folder and a leftover `[courier.s3]` must lose that table before the upgrade.

Test: `a_folder_beside_settings_for_a_bucket_is_refused`.
