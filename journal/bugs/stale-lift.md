# A backend that woke from a hang applied an old lift over a later revocation

Status: fixed

The independent test of dispatch found it. A lift waited in a paused backend's socket while the driver was revoked again. The backend
stamped the lift when it read it, above all that it knew, and the driver was back for good.

A request without a sequence is refused unless NATS has just echoed the backend's tick. A request with `Homing-Sequence` is ordered
by that alone. [The order of revocations](../order-of-revocations.md) has the design, the costs, and the proof that a request which waits
before it reaches the backend's server needs the header.

Tests: `the_last_confirmed_revocation_or_lift_is_the_one_in_force_whatever_fails` and
`a_lift_with_a_lower_sequence_is_superseded_however_late_it_comes`.
