# Expired updates were cleared at a fixed pace, so a busy fleet's ledger grew without bound

Status: fixed

**Found by** a model's test of a depot under load.

**Promise.** An update is kept for the time that `Homing-Keep` gives.

**How it showed.** Three backends kept 4,000 updates a second, each for one second. The rows that were long expired grew by 2,000 a second. No expired update was shown.

**Cause.** Two backends at most each deleted 2,000 rows every 2 s, and never learnt that more remained.

**Fix.** `ClearExpired` says whether others remain, and a leader repeats it until none does. It has one such loop at a time for each part, in [the lane](../lanes-to-the-ledger.md) of mailboxes. At the same load, no row was then long expired after a minute.

**Cost.** While a backlog is cleared, each round trip of the two leaders also carries a page of it.

**What stays.** The marks of keys no longer expire, and have a table of their own. They are bounded at 4,096 for each driver, and the manual promises to remember those.

**Test.** `expired-updates-fill-the-ledger`, and `one_query_clears_more_than_a_page_of_expired_updates` in homing-dispatch.
