# A silent session can spend IDs that it keeps for moves on ports that then fail

Status: fixed

The simulator found it at plain seed 951118028, which is one of 36,000. A phone made 17 moves in a silence, and its session ran out of IDs one path short of P9.

**Cause.** A search leaves 18 IDs: 16 for dead paths, one for the path after them, and one to spare. Two rules each counted on that last one.
A search gave up a failed port for a new one, which takes it until the server replaces it, and did so although nothing had answered since the search began.
Later a [port on which a second session was answered](dead-zone-then-move-strands-session.md) took another, and the session's own challenge from that port got no answer.

Each further port that answered a handshake but not the session cost another of the 16 dead paths (dense seed 990327674, plain seeds 1101003339 and 16414).

**Fix.** Ports are no longer swapped: one is given up only once the server has answered by another way. After 2 s without an answer, a session [keeps its last ID](../one-list-of-ways.md#the-last-ids) for a port on which a handshake is answered, and one more for each such port that has failed. It follows a second session only to a port that has answered.

**Tests.** `a_port_that_answers_only_a_handshake_leaves_ids_for_sixteen_dead_paths`, and the same for several ports, in `homing-quic`.
