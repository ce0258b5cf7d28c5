# A good renewed certificate is never loaded if a SIGHUP is refused, for any other cause, within 10 s of its installation

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** plain use.

Promise: "Replace the chain and key on backends and bridges, which load them within 10 s" (runbook.md).

Steps: install a good chain. Send SIGHUP while `backend.weight` has a slip in it, so the reload is refused. Undo the slip, which leaves the settings as they are in force.

Expected the new chain within 10 s. After 25 s the old one is still served, and no log line speaks of the certificate. It stays until another SIGHUP or a restart. `HomingReloadRefused` does fire, but its runbook row says only to mend the file "before the next start".

It showed in 3 of 3 runs. The control, which makes the same slip and sends no signal: 0 of 3.

Cause: `homing-cli/src/node/mod.rs:231` marks the files on disk as loaded before each reload, whether or not that succeeds.

Elsewhere: bridges share the code. `early_certificate_is_never_loaded` is the same mistake in `renewal.rs:29`.

**Fix.** [Each look compares the files with the chain in force](../loading-a-renewal.md), and loads only the chain and its key. A reload has no part in that.

**Test.** The case of this name.
