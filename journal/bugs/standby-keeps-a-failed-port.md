# A standby kept a port that led to a failed balancer, just when it was needed

Status: fixed

The independent test of the core found it. Its script was lost, so the case was rebuilt from its name and the code. The active network goes silent,
and the standby's ports lead to a failed balancer until the eleventh. There was no echo in 20 s.

**Cause.** A standby [changed its port](standby-stays-on-a-dead-address.md) only while the active path answered, and a search gave all its further ports to the silent path.
A standby that had already taken over fared no better, since the search of the dead network kept every ID that ports may take. It used to get one swap before the silence, which
[the fix for kept IDs](checks-spend-kept-ids.md) took away. That left a port or two in each race of handshakes, with pauses of up to 30 s.

**Fix.** From its third round, a search also tries further ports of a standby whose answer is overdue. After about 4 s, the search of a dead path gives back all but its latest port
while another path works. [Scouts](lost-path-seeks-no-port.md) try the ports that the session still cannot afford. None of these rules takes an ID that is kept for moves. The case's echo now takes 2.5 s.

**Cost.** If the standby is silent too, the session tries seven ports of the active path where it tried nine. Scouts try the other two.

**Tests.** `faults/run standby-keeps-a-failed-port`, and `homing-quic/src/tests/ports.rs`.
