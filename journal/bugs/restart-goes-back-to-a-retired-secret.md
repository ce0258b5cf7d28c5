# A backend that restarted used the old secret, which a balancer without heartbeats had dropped

Status: fixed

**Since the redesign.** The secret file now states its stage, so no node works out from the others which secret to use ([why](../quorum.md)). What follows describes the design before it.

The simulator found it at plain seed 913052117. One balancer was stopped while the fleet moved to a new secret, and then the other's heartbeats were cut.
The first returned beside a backend with an empty disk, and nothing told those two of the move. The other took the last secret file, and dropped that backend's IDs.

**Cause.** There were two, one for each order of the restart and the file.

- The balancer kept the old secret for a silent worker, since that may have restarted. But this worker's packets still came through the tunnel, so the balancer trusted the last heartbeat of a process that had ended.
- If the file came first, the new worker had no way to learn of it, since only heartbeats told of a move.

**Fix.** A worker counts as needing the old secret whenever its heartbeat is overdue and its port is not closed (`homing-fleet/src/balancer/secrets.rs`).
A worker also takes a probe under the new secret as a sign of a move, and while it is starting it takes a forwarded packet too (`worker/secrets.rs`).
It does not while it knows a balancer of release 0.2, which may use the new secret early, or while no balancer that it hears holds that secret.

**Tried.** Probes alone. A balancer sends the first after 650 ms of silence, and the new worker can be ready before that. The forwarded packets close that gap.
If no phone sends to the worker in that time, it still starts under the old secret, and moves at its first heartbeat after a probe.
The other balancer drops the IDs that it mints meanwhile. `faults/run quiet-wiped-backend-uses-the-old-secret` shows that, and is an expected failure.

**Test.** `the_old_secret_stays_for_a_worker_that_is_heard_only_through_the_tunnel`, `a_worker_that_restarts_follows_a_balancer_whose_heartbeats_are_lost_to_the_new_secret`, the seed,
and `faults/run restart-goes-back-to-a-retired-secret`. With only the first half of the fix, that scenario broke P4 at 33 of 101 seeds.

**Cost.** A balancer refuses the last file for as long as a living worker's heartbeats do not reach it, or for 200 s if it then has no sign of the worker at all. A worker makes one more comparison for each run of packets.
