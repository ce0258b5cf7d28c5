# A balancer that reaches the backends only by a relay stays ready, and loses every new session

Status: fixed

The independent test of the fleet found it. Six old sessions were relayed, but none of ten new stock clients connected in 20 s. Homing's client tries
other ports, and 58 of 60 connected within 2 s.

**Cause.** With no worker heard, placement falls back on workers in doubt. The forwarder (`homing-fleet/src/balancer/forwarder.rs`) sends a placed
packet straight to its worker, and ignores the relay.

**Fix.** A balancer that hears no worker that takes sessions hands first packets to a relay, which places them by its own, fresher view. With no relay, [it stands aside](two-balancers-cut-off.md).

**Test.** `a_balancer_that_reaches_workers_only_by_a_relay_places_new_sessions`, `a_balancer_that_starts_with_no_way_to_a_worker_is_never_ready`, and `faults/run relay-drops-handshakes`.
