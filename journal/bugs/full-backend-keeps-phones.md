# A full backend that alone loses the store never sends its phones away

Status: fixed

The independent test of the core found it. A backend at `backend.max_sessions` lost the bucket. After 42 s all its phones still waited, beside two
backends that gave receipts.

**Cause.** A worker has one state, and `Full` hides `Impaired` (`serving_state` in `homing-fleet/src/worker/control.rs`). The others therefore never
vouch that the store works.

**Fix.** Heartbeats report impairment apart from the state. Letting it outrank `Full` would have given the worker sessions that it must refuse.

**Test.** `a_full_backend_is_still_known_to_be_impaired`, and `faults/run full-backend-keeps-phones`.
