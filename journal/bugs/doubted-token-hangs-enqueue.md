# With no token source, `enqueue` hangs for good after another driver's JWT

**Found by** the independent test of the clients.

**Kind:** regression, with a hang and an unsaved photo. **It takes** a Rust app that has a token and no source, and a JWT that has its driver's name in the wrong claim.

The promise, in docs/courier.md: with a refused token "`enqueue` still saves photos", and with another driver's it fails.

Steps: an app opens driver 17's folder with the JWT of driver 42, of depot 17, and no source. A backend refuses it. The app queues a photo.

Expected: an error, or a saved photo. Got: no answer in 45 s. Only `set_token` ends the wait. In the control the JWT is 17's own and has expired, and the photo is saved.

Cause: `Credentials::inquire` (homing-courier/src/client/credentials.rs) sets `awaits_source` whenever the doubt is grave. With no source, `fetch_after` does nothing, so nothing clears it, and `check_photographer` never answers.

**Fixed.** A photo waits for the source only if there is one. The case of this name shows it.

a895c637 does not have it: its `enqueue` answers at once.
