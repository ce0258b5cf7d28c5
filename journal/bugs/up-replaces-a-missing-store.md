# `homing up` replaced a missing store

**Found by** the independent test of the operator's tools.

**How it showed.** With `state/` lost and the volume not mounted, `up` made an empty store, and a delivery got a second receipt.

**Cause.** A missing `state/` was taken for a fleet that had never run.

**Fix.** It also takes the file `new-fleet`, which `init` writes and the first balancer removes. That costs nothing.

**Test.** The case `up-replaces-a-missing-store`.
