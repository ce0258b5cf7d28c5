# An update that was read on a full disk was shown again by a later run

Status: fixed

The independent test of the phone found it. The disk was full only for a moment.

**Cause.** The log grew as it went, and a record that failed was never written again.

**Fix.** The log takes all its room when the folder opens. A record that fails is written again with the next one, and when the
client closes.

**Test.** `reading_an_update_needs_no_new_room_on_the_disk` and `a_record_that_the_disk_refused_is_written_later`.

**Cost.** Each folder takes 160 KiB from the start.
