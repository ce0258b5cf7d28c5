# A repeated import called a photo present that a power cut then removed

Status: fixed

The independent tests of the core and of the operator's tools both found it. After a killed run the photo could be read, but its directory had not
been synced.

An import stores each photo as a backend does, so a repeat is confirmed as any other is.

Repeating an import into a bucket sends each photo again.

The finders' script cuts the power to a loop device. In the project, `a_name_whose_sync_failed_is_written_anew_before_a_receipt_rests_on_it` covers
the repeat that the import calls, and no test covers the call itself.
