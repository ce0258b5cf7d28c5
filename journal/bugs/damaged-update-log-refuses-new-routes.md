# A damaged memory of updates refuses new routes

The independent test of the clients found it. One flipped bit raised a remembered sequence, so the phone called each new route overtaken, and the fleet deleted it.

**Cause.** Records had no checksum.

**Fix.** Six unused bytes hold one, and a record that fails it is ignored. Records of earlier releases gain theirs when the folder is first opened.

**Cost.** A retry of the damaged record's update is shown again.

**Test.** `faults/run damaged-update-log-refuses-new-routes`, and `a_record_with_any_bit_flipped_says_nothing` and `records_that_have_no_checksum_are_read_and_get_one`.
