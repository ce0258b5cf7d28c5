# Nodes whose two secrets had both been retired formed a second fleet

Status: fixed

The independent test of the fleet found it. A balancer and a backend that were off for two replacements came back `ready`, and the balancer dropped every living session's packets.

Only a node with a single secret was told of its retirement, or believed it. Both ends judge by the node's newest secret, and the word counts only under that secret. It costs nothing.

`nodes_that_hold_two_retired_secrets_take_no_traffic_until_they_are_given_the_present_one` shows it, in `crates/homing-fleet/tests/fleet/secrets.rs`.
