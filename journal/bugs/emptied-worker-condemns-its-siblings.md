# A drained worker's closed port condemns its living siblings

**Found by** the independent test of the fleet.

**How it showed.** A balancer slept through the start of a drain, and woke during a pause of the backend. Every session of that backend was reset 1 s into the pause.

**Cause.** A machine rations its reports of closed ports, so a balancer takes one for the whole process. That was false in a drain, where an empty worker closed its port early. The guard for that needed a heartbeat that the balancer had missed.

**Fix.** A worker that has drained keeps its port until all its siblings have stopped, so that one closed port does mean that the process has gone.

**Tests.** The case of this name.

**Cost.** A stopped worker's socket can hold one buffer of unread datagrams until the process ends.

**What else was tried or is left.** A backend of a895c637 still closes its ports early, so the balancer's guard stays, and this can still happen in that backend's last drain. Counting only a port's own report was not chosen, since a ration of ICMP would then break P2's second.
