# A colleague's JWT with no usable `sub` is not seen as another driver's, so his photos are stored as the folder's owner's

**Found by** the independent test of the clients.

**Kind:** wrong answer, and a hang. **It takes** plain use: a fleet whose `courier.jwt.claim` is not `sub`, and JWTs with no `sub` or one of over 64 bytes. That is a usual reason to name another claim, and A2 asks for no `sub`.

**Promise.** `docs/courier.md`: if "the source gives another driver's token", the client "from then on fails `enqueue`" (Q4). The known issues have only JWTs that hold the owner's name in another claim.

**Steps and result.** The claim is `driver`. Ann's folder has had a session, so it knows that claim. With full coverage, its source gives Bob's valid token, and he queues a photo.
`enqueue` succeeds. When Ann's token is back, the photo is stored as `photos/ann/bobs-parcel`.

**Cause.** `token::prepare` (crates/homing-courier/src/token.rs) names a JWT by the expected driver or else by `sub`, and gives `None` if neither serves. It never uses the claim that the folder has learnt.
`Credentials::set` then calls the token malformed, and `fetched` (client/credentials.rs) sets no `stranger`.

**A second effect: `homing connect --service` hangs.** `for_bearer` takes such a JWT, but `PhoneSession::new` needs `token::bearer`, which is `None`. `Driver::dialled` takes the failed greeting for another courier's session, and waits for that to be left.
A connection has neither an answer nor a reset after 30 s, and nothing is logged. The same token works in an app.

**How often.** Each case 3 of 3. The controls, with a short `sub`, 0 of 2.

**Fix.** A JWT that does not name the client's driver is another driver's, whether or not it has a usable `sub`. So it fails `enqueue`, and a client cannot be opened with it.
Only one in which no claim could be a name is still malformed, and lets photos be saved.
A session needs no name from its token, except to seed a load test's patterns, so `homing connect` sends such a JWT as it is.

**Cost.** None. Such a token now gives `Rejected`, where it gave `MalformedToken`.

**Tests.** `colleagues-jwt-with-no-subject-passes`, `colleagues-jwt-with-a-long-subject-passes` and `connect-hangs-on-a-jwt-with-no-subject`.
