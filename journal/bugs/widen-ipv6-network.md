# Widening an IPv6 backend network sent every ID to the wrong address

Status: fixed

The independent test of the fleet widened a /64 to a /48 as the manual says, balancers first. They were ready, and reset 10 of 10 sessions.

Which 16 bits of an address an ID holds depends on the prefix's length, so the same ID meant another address.

A worker's heartbeat says how its IDs name it. A balancer that would name it otherwise keeps an alias for that incarnation. The incarnation tells the worker apart from one that really has the other
address, and the kernel program, which ignores incarnations, is not given such an address.
`a_balancer_with_a_wider_ipv6_network_routes_the_ids_of_workers_with_the_old_one` fails without the fix.

During the change these packets are forwarded outside the kernel. Backends of release 0.2 do not say their names, so upgrade them first.
