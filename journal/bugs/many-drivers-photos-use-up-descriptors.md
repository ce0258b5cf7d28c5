# Many drivers' unfinished photos use up a backend's open files

**Found by** the independent test of the fix for budgets. [That fix](../budgets.md) had foreseen it.

**How it showed.** Under a limit of 1,024, five drivers each left 240 photos unfinished. The backend had no file left, and another driver's photo was deferred.

**Cause.** Spools are bounded for each driver, and not in sum.

**Fix.** Give spools their places from the same count as connections to services. The store and the gateways have no crate in common that could keep it.

**Open.** The case of this name shows it, as an expected failure.
