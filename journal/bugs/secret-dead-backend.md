# After a change of secret, a dead backend's quiet phones got no reset

Status: fixed

The independent test of the fleet found it. `retire-secret` succeeded 2 s after a backend was killed, and balancers then dropped its phones' packets as `invalid_id`.

A lost worker's epoch was held for 200 s, but not its secret. The secret is held in the same way, in heartbeats, so the hold outlasts any balancer. A draining worker makes a hold for each session that it has to close. A leaked secret can therefore live 200 s longer. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`the_old_secret_outlasts_a_lost_workers_phones_and_every_balancer` shows it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
