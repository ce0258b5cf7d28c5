# After a SIGHUP during an outage of DNS, a node ignores SIGTERM for 10 s for each name in `fleet.balancers`

**Found by** the independent test of the fleet.

**Kind:** crash or hang. **It takes** an ordinary fault.

Promise: SIGTERM drains a node, and "A second signal stops it at once" (runbook.md).

Steps: name three balancers by DNS, and let the resolver fall silent. Send an empty backend SIGHUP, and then SIGTERM twice.

Expected it to exit at once. It began to drain only 29 s later. The units in `deploy/` have `TimeoutStopSec=10s`, which is extended only once a drain has begun, so systemd should kill it with no drain.

It showed in 3 of 3 runs. The control, with the same outage and no SIGHUP: 0 of 3.

Cause: `Settings::reload` (`homing-cli/src/node/reload.rs:54`) awaits the lookups inside the loop that reads signals (`node/mod.rs:232`), and names are looked up one after another. The periodic lookup runs apart, and does no harm.

Elsewhere: the reload itself waits as long, even one that removes a leaked key. A start does too (line 26): one took 30 s, though its state file named every balancer.

**Fix.** A reload keeps the known addresses, and starts the periodic lookup at once. A start still waits for its lookup, but obeys a stop meanwhile. All names are looked up together, so it waits for one timeout of the resolver.

**Cost.** A change of `fleet.balancers` takes effect a lookup after the log says `reloaded`.

**Test.** The case of this name.
