# The audit took another handshake's ID for a session's own

Status: fixed

**Found by** repeating the audit of CI's step `outside`, after it had failed one of its 14 checks in CI. That run's output did not say which.

**How it showed.** In one of the first three repeats, `challenge_first` said that an address had been sent `HANDSHAKE_DONE` without answering a challenge.

**Cause.** The check was wrong. That address had done the whole handshake, which validates it. The checker finds a session's first address by the ID of its handshake, and took that ID from the phone's first packet to arrive.
Here the phone moved to a shorter path at once, so a packet with a later ID arrived first. The checker then guessed among the phone's handshakes, and chose one that a raced copy had begun on the same worker. A wrong guess can also fail `never_issued_twice`.

**Fix.** The ID is the source of the handshake's packets that open with the session's own keys, so nothing is guessed. No check changed. In the failed record, the two ways agree on 194 sessions of 195, and differ on that one.

**Test.** Every record takes this way for every session. The failed record now passes, with all 21 planted faults caught.
