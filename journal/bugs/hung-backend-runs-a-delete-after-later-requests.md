# A bridge's repeated DELETE ran again when a hung backend woke

Status: fixed

**Found by** a model's test of web clients. No release had it.

**How it showed.** A client sent `DELETE` while its backend was paused. After 12 s the bridge sent it to another backend, and the client got 200. Its next `PUT` succeeded too. Then the first backend woke and ran the `DELETE`, which undid the `PUT`.

**Cause.** The bridge repeated any idempotent request once the fleet had reset its session. That was meant to rule this out, but a verdict of silence does not stop a backend that wakes. An idempotent request may run twice, but not after its client's later ones.

**Fix.** A bridge repeats only safe methods, or a request that a backend has said it did not run. A `DELETE` or an empty `PUT` whose session ends now gets 502, as a `POST` does, so its client knows that the outcome is unknown. That is the cost, also when the backend has truly died.
Having a woken backend drop what it had queued was rejected, since it can pause just before its write to the service.

**Test.** `hung-backend-runs-a-delete-after-later-requests`.
