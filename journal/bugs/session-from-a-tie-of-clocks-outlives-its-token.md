# A session that began in a tie of clocks outlived its token

**Found by** the independent test of the fix for disputed clocks. Release a895c637 has it too.

**How it showed.** A fleet's first backend was two hours behind its balancer, and admitted a phone. A second backend then outvoted it, but the session still got a receipt under its expired token.

**Cause.** Open sessions are judged once by the fleet's time, and then [count on](one-slow-clock-accepts-expired-tokens.md). A tie, which says nothing, used up that one judgement.

**Fix.** Only a time that most clocks agree on counts as that judgement.

**Test.** The case of this name.

**Cost.** If the majority is the wrong one, such a session is closed, and its phone is told to come again.

**An independent reading.** The cost is real, and the expected failure `fast-clocks-end-the-sessions-of-a-tie` shows it: a sound backend closes the session of a token that has an hour left. The phone is told to come again, and never that its token has expired.
Release a895c637 keeps that session.
