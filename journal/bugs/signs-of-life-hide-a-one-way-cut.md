# A balancer whose packets reach no worker stays ready on their signs of life

Status: fixed

Sweeps of fresh seeds found it, in dense 811004139 and 900072427, and plain 912009699. A balancer could receive and not send. It stayed ready, or became ready again, and lost every packet, which breaks P4.

**Cause.** Only heartbeats showed that a worker did not hear it. When those were lost too, or had paused for 1.5 s, the worker's signs of life counted as contact in both directions.

**Fix.** Without heartbeats, a sign of life draws a probe straight to the worker, and counts only while such probes come back (`homing-fleet/src/balancer/detour.rs`). It still holds off a verdict.

**Test.** `signs_of_life_keep_no_balancer_ready_whose_packets_reach_no_worker` in homing-fleet.

**Cost.** A worker whose heartbeats are lost gets about two probes a second from each balancer, and up to ten while none returns.
