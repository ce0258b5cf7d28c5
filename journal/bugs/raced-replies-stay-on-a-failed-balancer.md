# An attacker who races a stock client's packets keeps its replies on a failed balancer

Status: fixed

The audit found it: no reply came during a 12 s cut of the phone's former balancer. It needs balancers with different public addresses.

**Cause.** Every original is a duplicate, and a duplicate never moves the way back (`delivered_below` in `homing-quic/src/paths/server.rs`).

**Fix.** Replies follow the newest packet that the client's own address has delivered, even if a copy came first from another address
(`paths/way_back.rs`). A replay of a packet that has come from there before, or that was sent on another path, moves nothing.

An attacker could also send a copy first from the client's own address, to another public address, and so turn the replies that way. Now the way that
has long delivered gets them back as soon as the original arrives. Replies that leave in between are lost, and are sent again.

**Tests.** `faults/run raced-replies-stay-on-a-failed-balancer`, and `replies_follow_a_raced_client_to_another_balancer` and
`a_copy_that_comes_first_by_another_way_has_the_replies_only_until_its_original_comes` in `homing-quic`.
