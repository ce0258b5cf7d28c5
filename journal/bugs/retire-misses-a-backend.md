# `retire-secret` succeeded while a backend that its balancer did not hear still needed the old secret

Status: fixed

The independent test of the fleet found it. The balancer that answered had restarted while cut from one backend. Four sessions of that backend ended after the last step. The check of clients' records also saw it succeed just after two backends had restarted on the old secret.

The command judged by one balancer's list of workers. Each balancer's heartbeats carry its workers' needs, so the list covers workers that only another balancer hears. The command also waits if its balancer is out of touch, and each balancer checks again when it reloads. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`every_balancer_keeps_the_old_secret_for_a_worker_that_only_one_hears` shows it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
