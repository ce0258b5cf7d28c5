# A backend with only `[forward]` follows the unused ledger that `homing init` left, and serves revoked drivers

**Found by** the independent test of the fixes to the gateways.

Kind: security. Takes: a fleet on loopback whose `courier.photos` is another folder. a895c637 has it too (played), as `gateway_only_backend_ignores_revocations`, whose fix this escapes.

Promise: V1, F3, and "A gateway in a fleet that has a ledger obeys its revocations". gateways.md does say that it reads `photos`, but "A folder's own ledger must be the one that `ledger.id` names" (photo-store.md).

Steps: run `homing init`, set `courier.photos` to another folder, and run `homing photos create`, which rewrites `ledger.id`. Start a backend with those files but no `[courier]`. Revoke van-7.

Expected it to refuse that ledger. It is ready and warns of nothing. The answer is a plain `revoked`, and both old and new sessions reach the service.

It showed in 3 of 3 runs at 7fbf524d. The control, whose store is `photos`: 0 of 2.

Cause: `node/warden.rs::gateway_ledger` asks only whether `photos` exists, which it always does after `init`. It then takes `store.ledger()` without the store's check of `ledger.id`.

**Fix.** The gateway takes no ledger but the one that `ledger.id` names. Beside another it stays unready, and serves no certificate.

**Tests.** The case of this name.

**Cost.** None.
