# One backend's restart between the last two steps of a change of secret made every balancer unready

Status: fixed

The independent check of clients' records found it. After `retire-secret` had succeeded, a backend restarted, and phones connected and lost coverage. After the last step no balancer took traffic for 180 s.

There were three causes. A starting worker minted under the old secret until every balancer had answered. A balancer's reload looked only at its own use of a secret. And one worker's need made every balancer stand aside.

A starting worker follows the first balancer that says that a worker has moved. A balancer's needs include its workers'. It stands aside only for a balancer that does better. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`a_worker_that_restarts_mints_nothing_under_the_old_secret` and `balancers_that_all_dropped_the_old_secret_too_early_go_on_serving` show it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
