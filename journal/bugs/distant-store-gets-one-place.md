# A store with high latency gets one photo every 15 s

Status: open

The independent test of the store's fixes found it. With each request to Garage held for 2.5 s, 23 of 40 photos were stored in 150 s.

**Cause.** Each write over 15 s halves the places, whether or not sharing has made it slow.

Release 0.2 stored all 40 in 68 s.

**What failed.** We let a late write that had the only place restore all eight, and 40 photos took 130 s. But a narrow link also makes a lone photo late. With photos of 17 s it then stored 4 in 300 s
and none after 92 s, where it had stored 12. So we undid that. A fix left to try is to double the places, and halve them once a shared write takes much longer than the lone one.

On such a link, 20 large photos that all start together got no receipt in 270 s, with or without the change.

**No case shows it.**
