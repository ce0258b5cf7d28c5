# A balancer that is cut from a worker loses its packets for up to 1 s

Status: open

The manual listed it as a limit, though it breaks a promise. P4 has a ready balancer send every valid ID to its owner. The case sees about 0.7 s, and
the manual allows 2 s if the first relay is silent too.

**Cause.** A balancer relays only once it has missed the worker's heartbeats (`homing-fleet/src/balancer/detour.rs`).

**Test.** `faults/run cut-link-loses-packets` shows it.
