# The packet that finds a backend dead gets no reset

Status: open

The independent reading of the checks found it, in dense seed 700001501. A backend dies just after a slow spell. Its phone is reset 2.3 s after its first unanswered packet, where P2 allows a round trip and 1 s.

**Cause.** A balancer holds packets for a verdict only once the port is reported closed (`homing-fleet/src/balancer/held.rs`). Those that draw the report have gone. So the reset waits for the phone's
next packet, and the slow spell has made that wait over 1 s.

**Not tried.** The report may quote enough of the tunnel's packet to answer it. That credit may have been spent, though, if the report is forged (P6).

**Test.** `faults/run first-packet-draws-no-reset` shows it on the virtual clock, in about one seed of 40.
