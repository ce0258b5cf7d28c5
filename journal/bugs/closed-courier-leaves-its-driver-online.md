# A closed courier leaves its driver online, if the app holds a stream that has ended

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** `close` closes a courier's sessions, and a driver who was heard lately has a living app.

**How it showed.** An app read a service's answer to its end, and kept the stream's handles. Its backend paused, so the phone took a second session. 45 s after `close` the driver was `online`, and an update got `unknown`.

**Cause.** A session with no open stream counts as spent. `Driver::release` in homing-courier's `client/driver.rs` then only drops its own handle, which closes nothing while the app has another. `close` ends only the sessions that are still listed.

**What to try.** No fix has been made. Leave every session that is released, so that none outlives its reader.

**Test.** `closed-courier-leaves-its-driver-online`, an expected failure.
