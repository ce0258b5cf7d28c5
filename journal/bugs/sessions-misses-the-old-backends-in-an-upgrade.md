# In an upgrade from c18dcb62, `homing sessions` misses the old backends and exits with 0

**Found by** an independent test, which saw it once.

After step 5, a driver is still on an old backend. The command says "sessions of ann on 2 backends: 0" while four run. It should exit with 1 if a node is missing.

**Cause.** The two releases cannot read each other's messages, so the new balancers know only new backends. The one sign is a seed that does not answer, which did not fail the command.

**Fix.** `homing sessions` and `homing trace` exit with 1, after printing, if a seed is silent and the fleet has neither heard it nor had its goodbye. `homing status` already did. A closed port shows that nothing runs there, and fails nothing.

**Cost.** A seed whose machine has been off since before the other balancers started looks the same, so the commands exit with 1 until it is taken out of `fleet.balancers`.

**Test.** The case `sessions-misses-the-old-backends-in-an-upgrade`.
