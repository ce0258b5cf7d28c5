# A session that has spent every ID on dead paths cannot make its next move

Status: open

The simulator found it at dense seed 990240862. A phone made over 20 moves while its backend was cut off for 8 s. Two moves just after the backend returned met no fault, and took 0.3 s or more and 0.9 s, against P8.

**Cause.** Each dead path takes an ID, and only an answer brings more. The session had none for the new path, and its old one was gone, so its data waited for a second session.

The checker expects that after more than 16 silent paths, and mostly lets it pass. Here the session had challenged from a port on which a second session was making its handshake.
The checker gives a packet that it cannot open to the last session that sent from its address. So it took the handshake for the first session's answer, and counted the silent paths afresh.

**Fix.** None has been tried. No finite pool [outlasts every series of dead paths](many-moves-run-out-of-ids.md), and P9 forbids using an ID again. The checker is unchanged, since the move is truly late.

**Test.** `faults/run moves-after-the-last-id` shows it with 300 phones. It rests on the checker's count beginning afresh, and five seeds of six fail.
