# A worker went back to the old secret when it restarted, or learnt of a balancer that had not answered

Status: fixed

The independent test of the fleet found it, as the outage of [secret-change-outage](secret-change-outage.md). A new address in `fleet.balancers` did the same without a restart.

A worker chose its secret afresh at each heartbeat, and counted a balancer that had not answered as one that lacked the new secret. A worker that has moved stays, and one that starts copies the fleet's choice. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`a_worker_that_restarts_mints_nothing_under_the_old_secret` shows it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
