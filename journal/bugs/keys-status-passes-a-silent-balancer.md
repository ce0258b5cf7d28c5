# `homing keys status` exits with 0 although a balancer did not answer it

**Found by** the independent test of upgrades and keys.

**Kind:** a wrong answer. **It takes** a firewall between the operator and one balancer.

The promise, from the changelog: `status`, `sessions`, `trace` and `keys` "exit with 1 if one that the fleet hears does not answer them".

Steps: drop the operator's packets to one balancer of three, and run `homing keys status`.

Expected: exit 1, as from `homing status`. Got: exit 0, and no word of that balancer. `keys rotate` passes too, which does no harm.

Cause: `KeyStatus::gather` (crates/homing-cli/src/operator/keys.rs) keeps a gap only as a reason for the next stage to wait.

**Fix.** The command prints its answer, names the balancer, and exits with 1.

**Cost.** None.

**Test.** The case of this name.
