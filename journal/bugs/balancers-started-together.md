# Of balancers that start together on one address, one sometimes exits with `Address already in use`

Status: open

The independent test of dispatch met it by chance. It showed in about 1 round of 90 with four balancers, and in 1 of 120 fleets with two. `homing up`
starts its balancers in this way.

**Cause.** `homing-balancer/src/sockets.rs` tests whether it is the first by binding a socket without `SO_REUSEPORT`. While that socket lives, another
balancer's real bind fails.

**A fix to try.** Skip that test when the address is shared.

**Test.** `faults/run balancers-started-together` shows it. It holds the first balancer up after its `bind`, because plain starts on a loaded machine went
hundreds of rounds without the race.
