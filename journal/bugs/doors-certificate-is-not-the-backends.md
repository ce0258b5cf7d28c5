# A door does not show the certificate that its backend has in force

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** A door shows the same certificate that phones are shown.

**How it showed.** A renewal lacked its intermediate. The backend kept the old certificate, but its door showed the refused one, and no dispatcher could connect.
After a reload had named other files, the door showed the old certificate until a restart.

**Cause.** `door::open` in homing-cli keeps the paths of the first settings, and loads those files itself, without the check of a successor.

**Fix.** The door reads no certificate of its own. Each handshake takes the identity that the backend has in force (`InForce` in homing-cli's `node/identity.rs`).

**Cost.** None.

**Test.** `door-shows-a-refused-certificate` and `door-ignores-a-reloaded-certificate`.
