# Of balancers that start together on one address, one sometimes exits with `Address already in use`

Status: fixed

The independent test of dispatch met it by chance. It showed in about 1 round of 90 with four balancers, and in 1 of 120 fleets with two. `homing up`
starts its balancers in this way.

**Cause.** `homing-balancer/src/sockets.rs` tests whether it is the first by binding a socket without `SO_REUSEPORT`. While that socket lives, another
balancer's real bind fails.

**Fix.** A balancer on a shared address skips that test, whose answer it never used.

**Test.** `balancers_that_start_together_on_a_shared_address_all_start`, and `faults/run balancers-started-together`.
