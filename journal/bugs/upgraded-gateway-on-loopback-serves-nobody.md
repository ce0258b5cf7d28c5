# A gateway on loopback is never ready after the upgrade if it cannot write beside its settings

**Found by** the independent test of upgrades and keys.

**Kind:** an upgrade that stops all service. **It takes** no fault.

The promise, U2: the changelog's steps upgrade a running fleet. Step 4 asks for a change only of gateways *off* loopback.

Steps: a fleet of a895c637 on one machine has only `[forward]`, with certificates. Its settings' folder is read-only to the backend, as `ProtectSystem=strict` in deploy/homing-backend.service makes `/etc/homing`. The case uses a read-only mount, and not systemd. The backend restarts with the new binary.

Expected: it is ready, as it was. Got: it never is, and warns "attempt to write a readonly database".

Cause: `gateway_ledger` (crates/homing-cli/src/node/warden.rs) takes the unused `photos/` that `homing init` left for the fleet's ledger, and the backend then needs a lease there. gateway-follows-a-leftover-ledger.md has the same root. By the code, it also refuses to start on loopback if that folder was never copied.

**Fix.** The backend refuses to start, as it does off loopback, and names both remedies. The upgrade's step now covers loopback too.

It cannot simply serve. Another process may write that folder through another mount, and a revocation there would neither reach this backend nor wait for it. Following no ledger that the settings do not name would bring back [that bug](gateway-only-backend-ignores-revocations.md).

**Cost.** Such a fleet must set `forward.revocable = false` as it upgrades.

**Test.** The case of this name, which follows the refusal's remedy. As first written, it demanded service with no change.

**Checked by** the independent test of the fix for reloads. The case asks for less than it did, but rightly: to serve there with no lease would break a revocation's promise. It still demands a named remedy that works, and no refusal in the control.
