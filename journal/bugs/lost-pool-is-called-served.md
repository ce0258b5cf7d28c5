# A pool whose last machine was lost was still called served

Status: fixed

**Found by** a model's test of pools. No release had it.

**How it showed.** Thirty seconds after a pool's only machine had fallen silent, every balancer answered `/ready?serves=` with 200, and `homing_pool_served` was 1. DNS failover would have kept sending phones there.

**Cause.** A silent worker stays in the placement as a last resort, and any placement passed for service.

**Fix.** An address is served if this balancer hears a worker that admits somebody there, or passes its sessions to another balancer. Placement is unchanged. A pool's only backend is now also called unserved while it stalls for over a third of a second.

**Test.** `lost-pool-is-called-served`, and `a_pool_is_not_called_served_while_its_machine_is_lost` in `crates/homing-fleet/tests/fleet/pools.rs`.
