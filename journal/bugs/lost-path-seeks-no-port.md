# After a silent network was lost, the one that was left got no search of its ports

Status: fixed

The independent test of the core found it. Its script was lost, so the case was rebuilt from its name and the code. A network is silent for 8 s and then lost,
and the other's ports lead to a failed balancer until the eleventh. There was no echo in 20 s.

**Cause.** The search of the silent network had spent every ID that ports may take, so the session had one port on the other.
[Handshakes stood in for such a search](dead-zone-move-still-waits.md) only if a move, or the loss of a path that was being dialled, came after the session had been declared silent.
A loss before that, or between two races, left races of one to three ports, with pauses of up to 30 s.

**Fix.** Every path that a silent session may use gets a search of nine ports. Handshakes, which cost no ID, try those that the session cannot afford. The loss of a path, or a new standby, ends the pause between races.

Races used to pause for up to 30 s, so coverage that returned unannounced on failed ports waited for up to 36 s. They now come about every 8 s, and [send each handshake once](../one-list-of-ways.md).

**Tests.** `faults/run lost-path-seeks-no-port`, and `homing-quic/src/tests/ports.rs`.
