# A balancer takes the IDs of a backend beyond a cut for junk

Status: open

The independent reading of the checks found it, in plain seeds 750013911, 750025164 and 750038337. A backend is cut off with a balancer while the fleet secret is replaced, and restarts there.
When its phones cross to the larger side, a ready balancer drops their packets as invalid, which breaks P4. It could not have reached that backend, but the phones get no reset either.
Dense 720035073 does the same with many rotations in place of a new secret.

**Cause.** Not traced to the end. The restarted backend does not take up the new secret again, and the larger side retires the old one.

**Test.** `faults/run ids-from-beyond-a-cut-are-dropped` shows it on the virtual clock.
