# A session that has spent every ID on dead paths cannot make its next move

Status: fixed

The simulator found it at dense seed 990240862. A phone made over 20 moves while its backend was cut off for 8 s. Two moves just after the backend returned met no fault, and took 0.3 s or more and 0.9 s, against P8.

**Cause.** Each dead path takes an ID, and only an answer brings more. The session had none for the new path, and its old one was gone, so its data waited for a second session.

The checker expects that after more than 16 silent paths, and mostly lets it pass. Here the session had challenged from a port on which a second session was making its handshake.
The checker gives a packet that it cannot open to the last session that sent from its address. So it took the handshake for the first session's answer, and counted the silent paths afresh.

**Fix.** After 2 s without an answer, a session [keeps its last ID](../one-list-of-ways.md#the-last-ids) for a port on which a handshake is answered. The move then costs half a round trip more.

**Test.** `faults/run moves-after-the-last-id`, where five seeds of six failed.
