# A simulator whose own thread stood still called P3 broken

Status: fixed

Repeating `hosts_play_their_shares_and_merge_them` under `rig/shake` found it, in 1 run of 6. Sessions that a scheduled kill had ended were reported as ended without a cause.

**Cause.** On real processes, one thread passes each fault on to the phones' checkers. Across machines it did so when the schedule said, and on one machine after it had dealt all that was due.
If it stood still for about 200 ms at that moment, the phones got their resets first, and their checkers knew of no death.

**Fix.** A checker knows of a fault before it can meet its effects. Across machines it has the whole schedule before the run, and reads it by its own clock. On one machine it is told before the signal is sent.
The faults' times, and what they excuse, are the same.

**Test.** With `rig/shake --freeze 800 --gap 10 --threads '^homing$'`, that test failed in this way in 3 runs of 11, and now in 0 of 24. No test forces the race by itself, and it was not seen on one machine.
