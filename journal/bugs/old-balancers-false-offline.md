# Behind balancers of 0.1, `offline` and `revoked` were false

Status: fixed

The independent test of dispatch found it. A worker makes up an empty list of neighbours for such a balancer, and dispatch read that as
a fleet of one. Dispatch takes its count from `Server::presence`, which uses only what a balancer has said, so the answers are `unknown`.
Behind those balancers a backend is ready 3 s later.

The case was run again with binaries of 0.1. `the_count_of_backends_is_complete_or_absent_while_balancers_restart` tests the count, but
not with such a balancer.
