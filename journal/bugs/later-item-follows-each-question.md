# A delivery's later item followed each of its photo's questions

**Found by** the independent test of [the question](photo-past-its-quota-is-sent-again-and-again.md).

**How it showed.** A photo past its quota had a second item of 2 MB behind it. Each try that should only have asked took 600 to 900 kB.
And if a backend of 0.3.0 took over once there was room, it stored a second item of 5 kB before the photo. An app from before the question kept that order.

**Cause.** A question has no body, so the next item began at once. That item is only ever deferred, so it never asks. A backend of 0.3.0 defers nothing behind an item whose pieces are lost.

**Fix.** While an item asks, the later items of its delivery stand aside.

**What failed.** At first no body at all could follow a question, which [starved other deliveries](question-starves-a-lower-priority.md).

**Test.** The case of this name.

**Cost.** An item that is queued behind its delivery's question begins one round trip later. Its receipt had to wait for that answer anyway.
