# After the balancers restarted, `offline` and `revoked` left out a backend that was briefly cut off

Status: fixed

The independent test of dispatch found it. A restarted balancer counted the backends that it had heard so far, though a living one may
be silent for 12 s.

A worker has a count only while it hears a balancer that has run for 12 s, which the clock in each heartbeat shows. A balancer that
turns up later than the worker must also have been heard for that long. The protocol is unchanged.

That time cannot be cut without a guess. An earlier run of the balancer may have answered a backend just before this one started, and that backend serves its phones for 11 s more, heard by nobody.
Only a balancer's disk could show that there was no such run, and the empty disk of a first start is the same as one that was lost.

The cost is 12 s of `unknown` after a cold start, or after all balancers restart together. Trusting a young balancer when the worker is
young too would save that, but a restart of every reachable node looks just the same.

Test: `the_count_of_backends_is_complete_or_absent_while_balancers_restart`.
