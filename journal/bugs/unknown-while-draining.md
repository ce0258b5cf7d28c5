# One draining backend turned `offline` and `revoked` into `unknown` for the whole fleet

Status: fixed

The independent test of dispatch found it. The count of backends came from a backend's first worker, which stops as soon as it is empty.
`Server::presence` asks every worker, at the cost of a lock on each for every roll call.

Test: `an_absent_driver_is_offline_while_one_worker_of_a_backend_waits_to_drain`.
