# A photo that was sent again during its first write was uploaded up to 20 times

Status: fixed

The independent test of [claims on every service](service-begins-to-overwrite.md) found it. An app was killed while its 4 MB photo crossed a link of 2 MB/s to the bucket, and sent it again to another backend.
The receipt took 27 to 42 s in place of 5, and two different photos once had no answer in 90 s.

**Cause.** Each ballot uploaded a whole claim. A writer that was outbid meanwhile waited less than an upload takes, and then outbid the other.

**Fix.** [Ballots carry no bytes](../ballots-for-claims.md#votes). A writer uploads one claim, and votes for it with an empty object in as many ballots as it needs.
The wait between ballots grows with the time that a listing takes.

**Cost.** Each photo takes one more small write, and one more deletion where claims are deleted.

**Tests.** `faults/run resent-photo-duels-with-itself`, and `writers_that_race_over_a_slow_link_send_one_claim_each`.
