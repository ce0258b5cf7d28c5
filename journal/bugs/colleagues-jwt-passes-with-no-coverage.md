# With no coverage, a folder that has had a session still takes a colleague's JWT

**Found by** the independent test of the fix for queue.

**Kind:** wrong answer. **It takes** a `claim` other than `sub`, a driver whose number is also in a claim that colleagues share, and 5 s with no answer from a backend.

**Promise.** If the source gives another driver's token, the client "from then on fails `enqueue`" (docs/courier.md).

**Got.** Driver 42's photo was queued, and later got a receipt under driver 17, since both are of depot 17. In the control they are of depot 3, and `enqueue` fails.

**Cause.** Accepted tokens never narrow her claims to fewer than `staff` and `depot`, so [only a backend can judge his](colleagues-jwt-passes-as-a-renewal.md). After 5 s the app is believed.

**Fix.** A backend names its claim after each welcome and each verdict on a renewal, and the folder keeps that one claim. Released apps skip the message. With backends of 0.3.0 the phone still guesses from accepted tokens.

**Test.** The case of this name. The expected failures `colleagues-jwt-passes-after-released-backends` and `colleagues-jwt-passes-before-any-session` show the folders that no backend has told the claim.

**Cost.** Five bytes and the claim's name in each session of a fleet that accepts JWTs.

**An independent reading.** `homing connect` of 0.3.0 skips the new message, and goes on working past its first token's expiry.
