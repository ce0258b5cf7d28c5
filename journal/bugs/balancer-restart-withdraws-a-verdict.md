# A balancer's restart withdraws the others' verdicts

**Found by** the independent test of the fleet.

**How it showed.** A stock client's one probe between 12 and 25 s came just after an unrelated balancer was killed. It drew no reset, so the client heard of its lost backend after 28 s.

**Cause.** Ballots begin afresh whenever the set of heard balancers changes, and none is carried for 500 ms. Packets of that time were forwarded to the lost machine.

**Fix.** They are held until the ballot is decided again, for 1.8 s at most, as packets for a closed port are. The ballot is still reopened, since a balancer that has just come may reach the worker.

**Tests.** The case of this name.

**Cost.** One packet for each ID waits, within the 3 MB that a thread could already hold.

**What else was tried or is left.** A balancer that restarts twice a second still keeps ballots from being carried. The restarted one does not keep the packet that first names a lost worker. Neither has been shown on real processes.
