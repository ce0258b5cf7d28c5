# With direct return for the IPv4 address, every reply to an IPv6 phone is dropped

Status: fixed

The independent test of the fleet found it. Three IPv4 phones were served and three IPv6 phones were not. Every node was ready, and only
`send_to_phone_failed` rose.

**Cause.** `homing/src/server/builder.rs` reduces the list of addresses to one flag. The worker then sends every reply directly, and drops one for
which it has no socket.

**Fix.** The worker has the list, and tunnels the replies from any other address. Each of those costs one more copy.

**Test.** `replies_from_an_address_without_direct_return_go_through_the_balancer`, and `faults/run direct-return-other-address`.
