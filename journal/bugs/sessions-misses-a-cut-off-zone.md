# `homing sessions` says that a served driver has no session, and `homing status` passes with a zone missing

**Found by** the independent test of upgrades and keys.

**Kind:** a wrong answer. **It takes** a zone that is cut off, and a rolling restart of the other balancers.

The promise, M4: `status` and `sessions` exit with 1 if a node is missing.

Steps: `fleet.balancers` names three balancers, and the operator reaches every node. One balancer and Ann's backend are cut from the rest. The other two restart in turn.

Expected: Ann's session, or exit 1. Got: `sessions of ann on 1 backends: 0`, with exit 0, while her pings are answered. `status` exits with 0 too.

Cause: `Roll::call` (crates/homing-cli/src/operator/roll.rs) does not ask the settings' balancers, and a balancer lists only peers that have reported to its present process. `processes` (status.rs) asks such a seed for its version, and lists it only if it does *not* answer. status-hides-a-lost-balancer.md had a like cause.

**Fix.** The roll starts from every seed. A balancer that answers, but that the first one hears neither directly nor through another, is listed as `missing`, and its backends are asked.

**Cost.** A command waits up to 2 s for a seed that is silent.

**Test.** The case of this name.
