# `homing up --forward` never serves in a folder of c18dcb62

**Found by** the independent test of upgrades and keys.

**Kind:** an upgrade that stops all service. **It takes** no fault.

The promise, U2: "`homing up` needs none of steps 1 to 7."

Steps: run `homing up --dir fleet --forward HOST:PORT` with c18dcb62, stop it, and run the same with this release.

Expected: it serves, as a895c637 does in that folder. Got: the backends stay `impaired`, and there is no `fleet.json`. They warn that `ledger.sqlite` holds no ledger.

Cause: a backend that serves only a gateway now follows the folder's ledger (`gateway_ledger` in crates/homing-cli/src/node/warden.rs). `Manifest::start` (up.rs) migrates the store only if the courier is served.

**Fix.** `homing up` prepares the store whenever a backend will follow its ledger.

**Test.** The case of this name.
