# A store that answered every request slowly was called stalled, and its first receipt came late

Status: fixed

The independent test of the store's proof found it, with three backends behind a relay that delayed each of MinIO's answers.
At 1 s an answer, idle backends were ready only 33 to 63% of the time, and the first receipt took 43 s where release 0.2 took 22 s.

**Cause.** A check is many requests in a row, and the 4 s that make a stall timed the whole check. Each check also took long enough to make the next a full look,
and a mark's 10 s of lingering were counted from the start of the check that replaced it, so others missed it and logged that the backends had different stores.

**Fix.** Each answer from a bucket is progress, unless it puts the request off (`each_answer_is_progress_unless_it_puts_the_request_off`). Requests whose order
proves nothing go side by side. The time to the next look is counted from the end of the last, and a mark lingers from the next look on.

These are single runs on a busy machine. With progress and the first of the side-by-side requests, idle backends had no stall at 1 s an answer, and a running fleet at 2 s gave 25 receipts
in 100 s with no refusal, where it had given 20. The rest took the first receipt at 1 s from 42 s to 30 s.

That left over 30 requests in a row. The test of the store now runs beside the proof, an acceptance is read once and beside other requests, and a backend
that is not proven leaves as long between looks as the last one took. At 2 s an answer, in one run each:

| | First backend proven | All three | First receipt |
|---|--:|--:|--:|
| Before | 57 s | 81 s | 110 s |
| After | 28 s | 49 s | 49 s |

**Cost.** A receipt takes two requests in a row, where release 0.2 took one.

**Test.** `faults/run slow-store-delays-the-proof`.
