# A photo of 32 MB never fitted a store's link of 1 MB a second

Status: fixed

The independent test of the store found it. The S3 client gave a whole request 30 s, with its body.

A request fails after 30 s in which the socket takes no more of its body and no answer comes. The first fix gave a large request the time that it
takes at 64 KiB a second. The independent test of that fix showed that one unanswered put then held a driver's large photos for eight minutes.

What is in the socket's buffer at the end must still be sent within 30 s.

Tests: `a_request_lasts_as_long_as_it_makes_progress`, `a_large_put_arrives_whole_with_its_length` and
`a_large_put_that_is_never_answered_fails_as_soon_as_a_small_one`.
