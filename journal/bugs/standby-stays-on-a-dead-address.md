# A standby path never leaves the first address that it tried

Status: open

The independent tests of the transport and of the phone both found it. With a dead first address, the standby was not ready in 30 s. After the fleet's
name had moved, a silent Wi-Fi was left after 2.5 s, and not 0.3 s.

**Cause.** Only the active and the next leg search other ports (`homing-quic/src/paths/client/search.rs`), and only a new port takes a new address or
asks the resolver.

**A fix to try.** Give the standby a new port after a few unanswered challenges.

**Test.** `faults/run standby-stays-on-a-dead-address standby-keeps-dead-address` shows it.
