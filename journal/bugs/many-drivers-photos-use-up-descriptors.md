# Many drivers' unfinished photos use up a backend's open files

**Found by** the independent test of the fix for budgets. [That fix](../budgets.md) had foreseen it.

**How it showed.** Under a limit of 1,024, five drivers each left 240 photos unfinished. The backend had no file left, and another driver's photo was deferred.

**Cause.** Spools are bounded for each driver, and not in sum.

**Fix.** Spools and connections to services take their places from one count, in `homing-host`. A driver may have a quarter as many spools as there are descriptors free, so the largest are deferred first.
Spools may also use half of the reserve, so connections cannot shut them out.

**Cost.** A spool takes one more lock and one `getrlimit`. Under a limit of 1,024, one driver gets 167 spools in place of 256. Enough drivers can still take every spool, which defers others' slow or large photos.

**Test.** The case of this name. `enough-drivers-photos-take-every-spool` is an expected failure, which shows what is left.

**An independent reading.** The changed test of places keeps its bounds, but no longer checks that the count falls when a place is given back. On a backend with 160 open files, 30 photos got receipts between 30 uploads that were given 0.15 s, so photos do give theirs back. A test in `descriptors.rs`, where the count now lives, checks it exactly again.
