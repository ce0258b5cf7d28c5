# Putting the old secret file back during the second step stopped every balancer

Status: fixed

The independent test of the operator's tools found it. The balancers took the old file while two backends had moved to the new secret, and all of them turned `lacks-secret`.

A reload guarded only the secret that the node itself used. A running node refuses any file that lacks its new secret. Refusing only while a worker needs it would leave a race, since a worker moves on a heartbeat that is up to 500 ms old. The cost is that a replacement can be abandoned only by restarts. If every balancer restarts with the old file, workers go back after 12 s. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`a_replacement_only_goes_forward` and `workers_go_back_if_every_balancer_comes_back_with_the_old_file` show it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
