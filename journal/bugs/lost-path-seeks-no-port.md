# After a silent network was lost, the one that was left got no search of its ports

Status: partly fixed

The independent test of the core found it. Its script was lost, so the case was rebuilt from its name and the code. A network is silent for 8 s and then lost,
and the other's ports lead to a failed balancer until the eleventh. There was no echo in 20 s.

**Cause.** The search of the silent network had spent every ID that ports may take, so the session had one port on the other.
[Handshakes stood in for such a search](dead-zone-move-still-waits.md) only if a move, or the loss of a path that was being dialled, came after the session had been declared silent.
A loss before that, or between two races, left races of one to three ports, with pauses of up to 30 s.

**Fix.** The rule is that every path which a silent session may use gets a search of nine ports, whatever led to the silence. Each race now sends *scouts* from the ports that the session
cannot afford (`homing-quic/src/dialer/scouts.rs`). They are handshakes, so they cost no ID. They go beside the race's own handshakes, which keep their pace and their repeats, and they replace the special races after a move.
The loss of a path, or a new standby, ends the pause between races. The case's echo now takes 1.2 s.

Two smaller rules let the session search for itself more often. A long search that ends on the session's own port gives its IDs back. A slow search of the chosen path begins again when the path in use is lost.

**Cost.** Each race in a silence sends up to nine more first packets on each such path. A minute without coverage, with a standby, takes about 400 datagrams where it took 325. None is added while the fleet is known to be full.

**What remains.** If coverage returns unannounced after a long silence, and all the session's ports on that network have failed, it waits for the next race. That is up to 36 s away.
`a_standby_that_returns_unannounced_on_failed_ports_is_found_soon` shows that, and is marked as expected to fail.

**What failed.** Giving IDs back on a narrow path too made it try over 20 ports, so such a path keeps them.

**Tests.** `faults/run lost-path-seeks-no-port`, and `homing-quic/src/tests/ports.rs`.
