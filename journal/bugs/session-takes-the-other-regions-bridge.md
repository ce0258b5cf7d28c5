# If the name lists two regions, a session whose UDP is blocked goes to the other region's bridge, and ends

**Found by** the independent test of the operator's tools.

**Kind:** a living session ends. **It takes** an ordinary fault, with two regions.

The promise, in docs/bridges.md: a session continues by TCP where UDP fails. docs/deployment.md: "the phone dials the other if the name lists it".

Steps: the name lists east and west, and each has a bridge. A phone has a session in the east, and its network starts to drop UDP.

Expected: an echo after about 5 s, as with one region. Got: a second session opens, and the first fails with "the session's backend stayed silent while the fleet answered", though its backend and bridge are well. The case's second phone, which moves between two networks without UDP whose resolvers give the addresses in different orders, failed likewise in 2 of 11 runs. The first phone alone decides the verdict.

It showed in 10 of 10 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: each port that is tried rotates the addresses and forgets the one that answered (crates/homing/src/client/addresses.rs:44). `open_tcp` (paths.rs:251) takes them in that order, and any region's bridge accepts. `heard` (paths.rs:282) never records a bridge's address.

**Fixed.** A TCP port goes first to the address at which its session was heard, by UDP or TCP, and gives that 2 s. See [the design](../a-home-for-each-session.md). The case of this name shows it.
