# A silent session can spend IDs that it keeps for moves on ports that then fail

Status: partly fixed

The simulator found it at plain seed 951118028, which is one of 36,000. A phone made 17 moves in a silence, and its session ran out of IDs one path short of P9.

**Cause.** A search leaves 18 IDs: 16 for dead paths, one for the path after them, and one to spare. Two rules each counted on that last one.
A search gave up a failed port for a new one, which takes it until the server replaces it, and did so although nothing had answered since the search began.
Later a [port on which a second session was answered](dead-zone-then-move-strands-session.md) took another, and the session's own challenge from that port got no answer.

**Fix.** While the active port's answer is overdue, a port is swapped only if the server has answered by some way since the wait began.

**Cost.** A search on which nothing answers tries one port fewer before the second session's handshakes take over.

**Test.** `a_port_that_answers_only_a_handshake_leaves_ids_for_sixteen_dead_paths` in `homing-quic`.

**Still open.** Within one silence, each further port that answers a handshake but not the session costs one of the 16 dead paths. So does the first, if a swap was under way when the silence began.
To refuse such ports an ID would bring back the stranded sessions, which are far more common. One idea has not been tried: once those ports have taken kept IDs, moves could wait for a handshake to find a port, and spend none on dead paths.
`several_ports_that_answer_only_a_handshake_leave_ids_for_sixteen_dead_paths` shows it, and is marked as expected to fail.

**Seen again.** At dense seed 990327674 the backend was cut off, and three ports that answered handshakes took an ID each. The session had none for its 17th path.
At plain seed 1101003339 two such ports were enough for that. At plain seed 16414 the second session fell silent too, and the first went on challenging by that one's port between its moves.
It had no ID for its 16th path, which the checker reports as a late move (P8).
