# With no coverage, a folder that has had a session still takes a colleague's JWT

**Found by** the independent test of the fix for queue.

**Kind:** wrong answer. **It takes** a `claim` other than `sub`, a driver whose number is also in a claim that colleagues share, and 5 s with no answer from a backend.

**Promise.** If the source gives another driver's token, the client "from then on fails `enqueue`" (docs/courier.md).

**Got.** Driver 42's photo was queued, and later got a receipt under driver 17, since both are of depot 17. In the control they are of depot 3, and `enqueue` fails.

**Cause.** Accepted tokens never narrow her claims to fewer than `staff` and `depot`, so [only a backend can judge his](colleagues-jwt-passes-as-a-renewal.md). After 5 s the app is believed.

**Open.** A fix is possible here, unlike in a folder that never had a session: a backend could tell the phone which claim it reads. The case of this name shows it.
