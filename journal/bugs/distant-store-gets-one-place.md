# A store with high latency got one photo every 15 s

Status: fixed

The independent test of the store's fixes found it. With each request to Garage held for 2.5 s, 23 of 40 photos were stored in 150 s.

**Cause.** Each write over 15 s halved the places, whether or not sharing had made it slow.

**Fix.** A late write that had the only place restores all eight. They stay until a write is in time or a late one fails. Finding this out costs a round or two with one place.

**Test.** `a_distant_store_is_given_many_photos_at_once`.
