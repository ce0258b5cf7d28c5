# A DELETE that a bridge has repeated runs again when a hung backend wakes, and undoes a later PUT

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** A bridge repeats a request only once the fleet has given its backend up, so that the first try cannot run after later requests.

**How it showed.** A client sent `DELETE /note` while its backend was paused. After 12 s the bridge repeated it on another, and the client's next `PUT /note` succeeded too. The first backend then woke, and the service ran the DELETE again. The client had seen only successes.

**Cause.** `ask` in homing-bridge's `web/exchange.rs` takes the fleet's reset for the end of the first try. But a backend that wakes keeps its sessions, and passes on what waited in its socket.

**What to try.** No fix has been made. After a silence, repeat only safe methods, and give the rest 502. A rule in the backend could not cover a pause just before its write to the service.

**Test.** `hung-backend-runs-a-delete-after-later-requests`, an expected failure.
