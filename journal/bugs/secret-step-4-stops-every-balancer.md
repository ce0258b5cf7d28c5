# A balancer that came back with the old file moved every worker back, and the last step then stopped the fleet

Status: fixed

The independent test of the operator's tools found it. A balancer that was down during the second step returned before the fourth. All three balancers were then `lacks-secret` for 181 s, and all 20 sessions ended.

Workers went back for the late balancer, and the others dropped the secret that the workers had gone back to. The late balancer stands aside instead, and takes the last file on SIGHUP. A late backend likewise gets no session. [Replacing the secret](../replacing-the-secret.md) has the rules and their costs.

`a_balancer_that_comes_back_with_the_old_file_stands_aside_and_moves_no_worker_back` and `a_backend_that_comes_back_with_the_old_file_takes_no_session_and_then_the_last_file` show it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
