# In an upgrade from c18dcb62, `homing sessions` misses the old backends and exits with 0

Status: open

**Found by** an independent test, which saw it once.

After step 5, a driver is still on an old backend. The command says "sessions of ann on 2 backends: 0" while four run. It should exit with 1 if a node is missing.

**Cause.** The two releases cannot read each other's messages, so the new balancers know only new backends. The one sign is a seed that does not answer, which does not fail the command. It ends with step 6.

**Test.** The case `sessions-misses-the-old-backends-in-an-upgrade`, an expected failure whose control passes.
