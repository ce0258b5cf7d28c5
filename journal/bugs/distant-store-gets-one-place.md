# A store with high latency got one photo every 15 s

Status: fixed

The independent test of the store's fixes found it. With each request to Garage held for 2.5 s, 23 of 40 photos were stored in 150 s. Release 0.2 stored all 40 in 68 s.

**Cause.** Each write over 15 s halved the places, whether or not sharing had made it slow.

**Fix.** What can time out is a request, so a write is judged by its slowest request. That is late only if it also takes half as long again as the quickest recent one,
since so much is down to distance. The places double while photos take no longer than that one did. Garage now stores all 40 in 130 s, eight at a time, since each photo now takes more requests.
Where only the photo's own request is held, for 17 s, 35 of 40 are stored in 150 s.

**What failed.** We let a late write that had the only place restore all eight. But a narrow link also makes a lone photo late, and with photos of 17 s it then stored 4 in 300 s, where it had stored 12.

**Tests.** `a_distant_store_is_given_many_photos_at_once`, beside `photos_that_share_a_narrow_link_do_not_all_time_out_together` for the opposite case.
