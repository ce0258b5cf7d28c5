# A refused photo holds up another delivery's that fits

**Found by** the independent test of [the fix for items behind a question](later-item-follows-each-question.md), which brought the first half.

**How it showed.** A `High` photo could never fit its driver's quota. A `Normal` one of another delivery was refused too, and then a deletion made room for it. It had no receipt 90 s later. With one priority, or before that fix, it had one within seconds.

**Cause.** Refused items pause together, and take turns only within a rank. So each round began with the urgent photo's question. No body could follow that, and its answer began the next pause.

**Fix.** That rule is undone. Only the later items of the question's own delivery wait for it.

**Test.** The case of this name.

**Open.** The second photo must still be read from the disk before the question is answered, and the phone reads only 8 MB ahead. So behind a refused photo of that size and a higher priority, it waits until that one fits or is cancelled, or the app restarts.
That was so before there were questions. The case `large-refused-photo-starves-a-lower-priority` shows it, as an expected failure. A refusal should not pause the failed items that have not had their turn.
