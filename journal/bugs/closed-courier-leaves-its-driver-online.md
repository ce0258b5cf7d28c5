# A closed courier leaves its driver online, if the app holds a stream that has ended

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** `close` closes a courier's sessions, and a driver who was heard lately has a living app.

**How it showed.** An app read a service's answer to its end, and kept the stream's handles. Its backend paused, so the phone took a second session. 45 s after `close` the driver was `online`, and an update got `unknown`.

**Cause.** A session with no open stream counts as spent. `Driver::release` in homing-courier's `client/driver.rs` then only drops its own handle, which closes nothing while the app has another. `close` ends only the sessions that are still listed.

**Fix.** The courier leaves each open session that it releases, which closes it whoever else holds it. Bytes that have arrived stay readable.

**Cost.** None.

**Test.** `closed-courier-leaves-its-driver-online`.
