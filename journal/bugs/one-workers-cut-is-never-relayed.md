# A cut of one worker's flow is never relayed

**Found by** the independent test of the fleet.

**How it showed.** With the one flow between a balancer and one of four workers dropped, that worker's stock clients timed out while every node said `ready`.

**Cause.** A backend's one heartbeat leaves by any worker's port, and counted as proof that the balancer reaches them all. A worker called itself deaf only if no balancer at all answered it.

**Fix.** A worker counts its unanswered probes of each link. After three, the heartbeat to that balancer alone calls it deaf, so that the balancer finds a relay, and its replies take another link.

**Tests.** The case of this name, and `the_loss_of_one_workers_flow_is_relayed_in_either_direction` in the fleet's `tests/fleet/members.rs`.

**Cost.** A worker with siblings sends at most one more probe at each look, and only while one is overdue. No message has changed.

**What else was tried or is left.** A worker probes its links in turn, each 100 ms while phones' packets come and each second otherwise. So with 16 balancers a busy one notices within 2 s, and a quiet one within 17 s.
