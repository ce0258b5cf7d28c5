# A standby path never leaves the first address that it tried

Status: fixed

The independent tests of the transport and of the phone both found it. With a dead first address, the standby was not ready in 30 s. After the fleet's
name had moved, a silent Wi-Fi was left after 2.5 s, and not 0.3 s.

**Cause.** Only the active and the next leg search other ports (`homing-quic/src/paths/client/search.rs`), and only a new port takes a new address or
asks the resolver.

**Fix.** The fifth to the tenth challenge in a row each leave from a new port, and after them one in 16 does. That needs an active path that answers,
a fleet that is not full, and the IDs that P9 keeps for moves.

**Cost.** A dead standby spends an ID and three small packets every 16 s.

**Tests.** `faults/run standby-stays-on-a-dead-address standby-keeps-dead-address`, and `a_standby_path_leaves_a_port_that_does_not_answer` and
`a_dead_standby_path_takes_new_ports_seldom_and_drains_no_ids` in `homing-quic`.
