# A renewed certificate that is not yet valid by the backend's clock is refused once and never tried again

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** an ordinary fault.

Promise: "Replace the chain and key on backends and bridges, which load them within 10 s" (runbook.md). Nodes' "clocks may show any time" (promises.md).

Steps: install a good chain that starts 12 s later by the backend's clock, as a fresh one does if that clock is behind its issuer's.

Expected it to be served within 10 s of becoming valid. 24 s after that, `homing check` passes and the old chain is still served. One error was logged at the first try. The old chain stays until it expires, unless someone sends SIGHUP.

It showed in 3 of 3 runs. The control, whose certificate has started: 0 of 3.

Cause: `have_changed` (`homing-cli/src/node/renewal.rs:29`) marks the files as loaded before `renew_certificate` (`node/mod.rs:241`) has tried them, and a failure does not undo that.

Elsewhere, untested: any passing failure at that moment loses the renewal too. A renewal rereads `token.key` and `forward.client_ca`, so one of those being replaced is enough. Bridges share the code. See also `refused_reload_loses_a_renewal`.

**Fix.** [Each look compares the files with the chain in force](../loading-a-renewal.md), and loads only the chain and its key. Nothing is marked as loaded, so a refused chain is tried every 5 s.

**Test.** The case of this name.
