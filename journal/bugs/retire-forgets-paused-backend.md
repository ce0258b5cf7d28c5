# `retire-secret` succeeded while a paused backend needed the old secret

Status: fixed

The independent test of the core found it. Release 0.2 has it too. A backend was paused for 7 s at step 2, and both balancers restarted in quick turn. After step 4 its sessions were lost.

**Cause.** The last balancer that knew the backend was gone before it had made a hold for it (`homing-fleet/src/balancer/rotation.rs`).

**Fix.** A balancer's heartbeats carry the number and a digest of the workers that it knows. When one that knew more is lost, the others hold the secrets that it needed for 200 s.
The simulator showed the same mistake for a worker whose heartbeats alone are lost (seed 712004912). A balancer that has such a worker's packets and no report now needs the old secret.

**Rejected.** Holding what any lost balancer needed. Before a replacement every balancer needs the old secret, so each restart would delay the last step by 200 s.

**Test.** `the_old_secret_stays_for_a_paused_worker_that_restarts_made_every_balancer_forget`, and `the_old_secret_stays_for_a_worker_whose_heartbeats_no_running_balancer_has_had`.

**Cost.** A balancer that is lost within a heartbeat of a worker's or another balancer's restart can keep the old secret for 200 s more.
