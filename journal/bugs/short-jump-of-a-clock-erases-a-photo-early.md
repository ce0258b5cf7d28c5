# A short jump of the only clock erases a photo early

Status: open

**Found by** the design of [the rules for ages](../ages-and-wrong-clocks.md).

**How it shows.** A folder has its own ledger, and its machine starts with a clock that is 8 days fast. `delete --before 90d` erases a photo that is 84 days old, and exits with 0. With PostgreSQL, both the ledger's clock and the command's must be fast.

**Cause.** A stretch with no receipt counts as idle time unless it is long.

**Why it is open.** A machine that was off for 8 days, and one that restarts at once with a clock 8 days fast, give the command the same clock, files and ledger. So one of the two gets the wrong answer, whatever is stored.

**What was weighed.** None of these was built.

- Counting no time in which no backend ran would never erase early. But every stop would then keep photos past their age, and fail the nightly job for the next 90 days.
- A running backend could record a jump, which it sees against its monotonic clock. That misses every jump at a restart, and takes a machine's sleep for one.
- Calling every stretch of over 4 days long would bring 9 days down to 4. A week's holiday would then fail the nightly job for 90 days.

**Test.** `short-jump-of-a-clock-erases-a-photo-early`, an expected failure.
