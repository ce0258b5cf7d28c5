# A colleague's JWT passes as a renewal, and his photos are stored as the owner's

**Found by** the independent test of the clients.

**Kind:** wrong answer. **It takes** a `claim` other than `sub`, and a driver whose number is also in a claim that colleagues share.

The promise, in docs/courier.md: if the source gives another driver's token, the client "Sends nothing under that token, and from then on fails `enqueue`".

Steps: the fleet's claim is `staff`. Driver 17 is of depot 17, and has a session and a receipt. Driver 42, of the same depot, logs in, and the source gives his JWT at the renewal. Ten seconds later he queues a photo.

Expected: an error, as in the control, where the depot is 3. Got: a receipt, under driver 17. Unlike the known issue, the phone has coverage and its folder has had a session.

Cause: `Claims::judge` has the candidates `staff` and `depot`, and says `Unknown`, which means that a backend must judge. `Credentials::set` takes the token and waits 5 s for that.
But the token goes only as a renewal, and a backend ignores a bad renewal in silence (`kind::TOKEN` in homing-courier/src/protocol/backend.rs). So no verdict can come before the next session.

**Fixed.** A backend now says whose each renewed JWT is, in a new message of 14 bytes that earlier apps skip. A backend of a895c637 does not send it, so this holds once the fleet is upgraded (`released-backend-lets-a-colleagues-jwt-pass`). Opening a session with the doubted token was rejected, since that would cut the owner's streams whenever her own token was doubted. The case of this name shows it.

a895c637 has it too.
