# A firewall that rejected the balancers' packets got a living backend declared dead

Status: proven impossible

**Since the redesign.** A silent worker whose machine rejects packets now counts as dead. The manual says so, and the case checks that. What follows describes the design before it.

The manual listed this as a limit, though sessions are promised to survive a cut of 8 s. The backend's machine answers with the same ICMP message as for a dead process, and the verdict came in 300 ms.

A firewall that rejects what comes in still lets heartbeats out. The verdict on a closed port therefore also waits until a heartbeat is overdue. A process that is still heard 550 ms after the report counts only as
silent, and balancers tell each other of it. `a_worker_whose_firewall_rejects_every_balancer_for_8_s_loses_no_session` fails without the fix, and so do the random scenarios with `inbound, rejected`.

A first version trusted any heartbeat 100 ms after the report, and a delayed one then put off a true verdict (dense seed 33847).

The verdict on a killed process takes 300 to 650 ms, where it took 300 to 400. That is within the promised second.

**What is left cannot be fixed.** If the machine rejects and the process is also paused, or its heartbeats are blocked, the balancers receive exactly what a dead process's machine would send. A dead
process must be reported within a second, and a cut one spared for eight, so one promise must give. Deaths are routine and this firewall is a mistake, so the quick verdict stays. The random scenarios
do not draw that combination. A rejection from any other machine on the way is ignored.

**Seen again.** Plain seed 1101056400 comes to the same by another way. A balancer is added after the firewall has begun to reject, so the backend cannot learn of it. The only other balancer is then killed.
The backend's heartbeats now reach no balancer, and the new one declares it dead 1.2 s later. If the old balancer lives on, no promise is broken.

The cases `rejecting-firewall` and `rejecting-firewall-loses-no-photo` check what the fault model says of it.
