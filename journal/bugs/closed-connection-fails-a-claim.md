# An import into a healthy MinIO failed for one photo

Status: fixed

A restore by the manual showed it, once in about 90 photos. `homing photos import` named the photo and exited with 2. A backend would have refused the photo, and its phone would have sent it again.

**Cause.** MinIO hangs up after it refuses a write, so the next request on that connection fails. A ballot's or a claim's write is never repeated, and MinIO had [just begun to get those](service-begins-to-overwrite.md).

**Fix.** A writer whose write fails within a second opens another ballot, up to four times. Repeating the write would be unsafe on Garage, where a failed put can erase its key.

**Cost.** A bucket that refuses every write at once is tried five times for each photo, over about half a second.

**Test.** `a_closed_connection_costs_a_ballot_and_not_the_photo`. The seeded races of `claims/tests.rs` have such failures too.
