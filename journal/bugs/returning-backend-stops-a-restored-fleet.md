# A backend that was down during a restore stopped the fleet when it returned

Status: fixed

The independent test of the store's proof found it. It took a clock that had once been an hour ahead, and lasted until another `homing photos create`.

**Cause.** Step numbers were still ahead of the time, so the acceptance's date excused none. The waiting backends extended it only to the steps that they knew, and not to the absent one's unposted steps.

**Fix.** They extend it two minutes past a step that the store lacks, since a backend posts every minute. They add nothing to a step that the store holds: that one may follow
the acceptance, and a margin would excuse the next receipts. The test is `a_backend_that_was_away_during_a_restore_stops_nobody_though_steps_are_ahead_of_the_clock`.

**Cost.** Such a restore puts step numbers up to two minutes further ahead. The times that are printed for steps stay ahead until the clock catches up, which the manual says.

**Later.** The margin of two minutes [gave second receipts](acceptance-excuses-later-receipts.md), and is gone. Every step is now posted, so the test passes without it.
The bug remains if the backend died between a step and its announcement, while steps were ahead of the acceptance's date. `faults/run unheard-step-stops-a-restored-fleet` shows that.

**Since [the ledger](../receipts-by-ledger.md).** Steps are gone, so a backend that returns has nothing to object with. `unheard-step-stops-a-restored-fleet` passes.
