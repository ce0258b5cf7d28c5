# A balancer dropped the IDs of a paused backend that had lost the epoch

Status: fixed

The simulator found it at dense seed 902061016, once [scouts](lost-path-seeks-no-port.md) had shifted that seed's luck. A backend and a balancer lost their disks beyond a cut, and began sessions under epoch 0.
The backend paused, the cut healed, and the balancer took epoch 8. It then dropped those sessions' packets as invalid, which breaks P4.

**Cause.** A balancer opens IDs of a dropped epoch while a node says that it is in use, but that word counted for only 3 s (`Balancer::stranded_epoch`).
Its own report went on naming the paused worker's epoch, so it kept the keys open at other balancers and not at itself.

**Fix.** A balancer opens IDs of the oldest epoch that it reports itself. That counts a silent worker until its verdict.

**Cost.** IDs under those keys route until that verdict, and for 200 s at most.

**Tests.** `ids_of_a_dropped_epoch_route_while_the_worker_that_minted_them_is_paused` in `homing-fleet`, and the seed.
