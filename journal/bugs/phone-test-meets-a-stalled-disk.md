# The steps `phone` and `dispatch` failed on a disk that stalled

Status: fixed

**Found by** a model that repeated both steps beside builds on one disk.

**How it showed.** `kills.py` said "the phone sent 1.83 times its photo", in 2 runs of 9. Two of dispatch's tests got "ledger.sqlite gave no answer in 5s" from `homing check`.

**Cause.** Both are what the product should do. A backend saves no pieces while its store is slow, so an upload resumes from far back, and `check` fails if the ledger does not answer.

**Fix.** CI keeps these steps' files in memory, since no test of theirs cuts the power. `kills.py` then failed none of 53 runs. No assertion changed.

**Cost.** In memory, a change that added so many syncs that every real disk counted as slow would pass. So CI also plays `kills.py` on a disk, while nothing else writes there.
