# A silent session can spend an ID that it keeps for moves on a port that then fails

Status: open

The simulator found it at plain seed 951118028, which is one of 36,000. An attacker rewrote a phone's addresses while it made 17 moves in a silence, and its session ran out of IDs one path short of P9.

**Cause.** A port on which a second session is answered [may take any spare ID](dead-zone-then-move-strands-session.md), since its answer should refill the pool. Here the handshake drew a Retry, and the session's own challenge from that port got no answer.
That rule is older than the failure. The seed began to fail when [more ports were tried](dead-zone-move-still-waits.md) and other changes shifted its luck.

**Fix.** None has been tried.

**Test.** There is only the seed, which any change can shift.
