# Three tests took a stalled worker's doubts for a fault

Status: fixed

A full run of CI found it, in `direct_return_bypasses_the_balancer`. Under `rig/shake --busy --freeze 800 --gap 10` that test failed 8 runs of 20. The tests were wrong, and the product did not change.

**Cause.** A worker that stands still for about 350 ms looks silent. The balancer then rightly answers its phones with doubts, and gives new sessions to any other backend.

| Test | What it assumed | It sets its scene again if | Planted faults that still fail it |
|---|---|---|---|
| `direct_return_bypasses_the_balancer` | The balancer sends phones nothing. | The balancer has counted a doubt or a refusal. | Replies go through the balancer. It doubts every packet. |
| `with_direct_return_no_reply_passes_a_balancer` | The same, on real processes. This was found by reading. | The same. | The same. |
| `simulated_phones_load_a_running_fleet_and_pass_by_a_cordoned_backend` | A cordoned backend gets no session. It failed 1 run of 20 under `--freeze 800 --gap 10`. | That backend got one, and there was a doubt or a ping took over 250 ms. | The balancer ignores a weight of 0. |

**Fix.** Each keeps its assertion, and fails if no scene is calm. The third now also waits until the balancer has heard of the cordon. They then failed 0 runs of 60, 20 and 40.

**What failed.** The first cure allowed as many packets as there were doubts. A balancer that doubts every packet passed that.
The third test at first looked only for doubts, but a balancer that is held up itself misses heartbeats and sends none.

**What is left.** The third test cannot see a stall that has begun before its first phone dials, and has ended before any phone reaches that worker. It also needs some moves in its three seconds, and had none in 1 run of 20 under `--busy`.
