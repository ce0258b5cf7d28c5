# After the last driver's session is refused, the next driver's courier takes up no second session

**Found by** the independent test of the clients.

**Kind:** regression, with a stall. **It takes** a shift change on one `Client` in Rust while a service is owed bytes, the last driver's revocation, and any later drain.

The promise, in docs/fleet.md: in a drain, our client opens its next session first. docs/courier.md says that it resends on a new session when a backend falls silent.

Steps: Ann's courier closes while a hung service has not taken her finished stream. Bob's opens and gets a session. Ann is revoked. Later Bob's backend drains, beside a ready one.

Expected: his photos go on, as in the control, which revokes nobody. Got: they wait for the whole drain, which was 29 s. By the code, the expiry of her token does the same, and a silent backend is not left either.

Cause: the client takes Ann's refused session back (`takes_back`, in homing/src/client/phone.rs), and `session_after` gives it to Bob's courier. `Driver::dialled` cannot greet it, and asks `Client::session`, which gives Bob's own session.
That has been greeted too, so it passes for another courier's, and the courier waits for its close in place of its successor.

**Fixed.** `Driver::dial` is the one wait for a session. It first waits until the other courier's has ended or been left, and then for the successor of its own. The case of this name shows it.

a895c637 does not have it: its sessions closed at once.
