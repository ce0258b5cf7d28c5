# A folder's last step was swept away once its backend had run for a year

Status: fixed

The independent test of the operator's tools found it by reading. The fleet would have given no receipts until `homing photos create`.

**Cause.** Steps are kept for a year, by the time of their files. A folder's last step is renamed, so its file is as old as its trail.

**Fix.** A step goes only when its number is a year old too. One from a clock that was ahead stays longer.

**Test.** `what_dead_backends_left_is_aged_by_the_stores_clock_and_steps_outlast_marks`.
