# A photo of 32 MB never fitted a store's link of 1 MB a second

Status: fixed

The independent test of the store found it. The S3 client gave a whole request 30 s, with its body.

A request fails after 30 s with no progress. One with a body of over 1 MiB is also given the time that it takes at 64 KiB a second.

A service that takes a large photo and never answers holds that write for up to nine minutes.

Test: `a_large_photo_is_given_the_time_that_a_slow_link_needs`.
