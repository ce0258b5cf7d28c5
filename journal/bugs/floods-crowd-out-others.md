# One attacker can crowd out other phones at a worker

Status: open

The threat model lists it, though it breaks P11. Made-up packets at one true ID, from a steady address, all reach the worker and crowd out its other
sessions. One address can also take four fifths of a worker's handshakes.

**Cause.** A balancer cannot tell made-up packets from the phone's own, and a worker rations handshakes by address. [A flood at one
ID](../flood-at-one-id.md) has the design.

**No case shows it.** It takes a flood beyond a worker's capacity, which depends on the machine. `crates/homing-fleet/tests/fleet/floods.rs` has a
model of it.
