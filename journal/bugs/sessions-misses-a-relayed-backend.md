# `homing sessions` misses a relayed backend

**Found by** the independent test of the fleet.

**How it showed.** It showed no session for a connected driver, and exited with 0. The backend had started while it was cut from the balancer that the command asked.

**Cause.** The commands took one balancer's list for the whole fleet.

**Fix.** `status`, `sessions`, `trace` and `keys` ask every balancer, and take the freshest account of each node. They exit with 1 if a balancer that the fleet hears does not answer them.

**Tests.** The case of this name.

**Cost.** A command makes its requests of each balancer. The operator's machine must reach them all.
