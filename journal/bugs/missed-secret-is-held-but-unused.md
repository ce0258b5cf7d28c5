# A balancer that missed a new secret is ready if the nodes that it hears hold the secret but do not use it

Status: fixed

**Since the redesign.** The secret file now states its stage, so no node works out from the others which secret to use ([why](../quorum.md)). What follows describes the design before it.

The simulator found it at plain seed 980107027. A ready balancer dropped valid IDs until it was given the file, against P4.

**Cause.** The balancer drained, and started again cut off, so it got no new file. The other balancer and one backend waited their 12 s for it, and moved to the new secret. By then they were cut from the other backends, which held both secrets and kept to the old.
The first balancer's cut healed, and it heard only those backends. None of them needed the new secret, so it became ready. The far backend's IDs look like junk to it, and it has no way to that backend in any case.

**Fix.** None has been tried. Unlike a balancer that [hears of no new secret at all](missed-secret-behind-a-cut.md), this one could stand aside, since it misses a balancer and its workers hold a secret that it lacks.
But it sees just the same if the other balancer is dead and the operator has not yet reached its machine, and the fleet would then have no ready balancer.

**Test.** `faults/run missed-secret-is-held-but-unused` shows it. Seven seeds of eight fail.
