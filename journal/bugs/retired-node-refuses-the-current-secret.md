# A node that held only a retired secret refused the current one on SIGHUP

Status: fixed

The independent test of the operator's tools found it. The runbook's remedy drew `reload refused`, with advice that would have begun another replacement.

The reload demanded the secret in use even of a node that took no traffic. Such a node needs no secret, and takes any file that names its own as retired. It still refuses another fleet's file. It costs nothing.

`nodes_that_hold_two_retired_secrets_take_no_traffic_until_they_are_given_the_present_one` shows it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
