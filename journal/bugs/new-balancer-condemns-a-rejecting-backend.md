# A balancer that starts while a backend's firewall rejects gets that backend declared dead

Status: fixed

The simulator found it, at plain seed 753016, which is kept as a scenario file. The backend's heartbeats got out, and the cut lasted only 7 s, but its
sessions were reset 0.6 s after the new balancer had started, against P3. It shows with 28 of 40 other seeds.

**Cause.** [The verdict on a closed port](rejecting-firewall.md) waits for a missed heartbeat, but a backend that receives nothing cannot learn of the new
balancer, and sends it none. The other balancer spoke up only for a worker that had outlived the report by 550 ms, which was too late.

**Fix.** A balancer tells the others how much longer it would wait for the worker, when asked and at each heartbeat, and they wait as long. The wait
runs from the question, so passing it on never lengthens it.

**Test.** `a_balancer_that_hears_nothing_of_a_rejecting_worker_from_the_first_condemns_nobody`, and `faults/run new-balancer-condemns-a-rejecting-backend`.
