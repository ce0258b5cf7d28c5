# An upload that was cancelled in a dead zone was sent afterwards

Status: fixed

The independent test of the phone found it. Photos of up to 10,000 bytes were stored, and the retaken photo got `Conflict`.

**Cause.** The client's task noticed a dropped caller only when something else woke it, which was after the transport had resent
the photo.

**Fix.** The task also wakes when a caller stops waiting.

**Test.** `an_upload_that_is_cancelled_in_a_dead_zone_is_not_sent`.
