# A JWT under a new key that `set_token` gives in good time is ignored, so the session and its streams end when the old one expires

**Found by** the independent test of the apps.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/courier.md: "give the client a token source, or call `set_token` in time", and a backend fetches keys "within 5 s when a token names a new `kid`". docs/gateways.md, of a session's streams: "Renewing the token keeps them."

**Steps.** An app has a stream to a service, and no token from a source. Its login service publishes a second key, and signs with it. The app calls `set_token` with the new JWT, 20 s before the old one expires. The call succeeds.

**Expected:** the stream lives on. **Got:** it ends with code 4, "the driver's token has expired". The same new token then opens the next session, so it was valid.

**How often.** 4 of 4. The control, whose new JWT is under the old key, 0 of 4.

**Cause.** For an unknown `kid`, the verifier starts a fetch and returns `Busy`, which means "come again" (crates/homing-courier/src/jwt.rs:104-106). A hello is then repeated, but a renewal that fails is dropped in silence (protocol/backend.rs:616-625). The backend goes on asking for a token. The client answers that only by asking its source (client/driver.rs:340), and never shows the token that it holds.

**Elsewhere.** The same should happen to an app whose source gives the new token once and then fails.

**Fix.** The backend keeps a renewal whose key is being fetched. It verifies that again within the session's allowance, and before the old token ends the session. This mends released apps too.

**Tests.** The case of this name.

**Cost.** None.
