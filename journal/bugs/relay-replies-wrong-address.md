# Relayed sessions were answered from another balancer's public address

Status: fixed

The independent test of the fleet gave two balancers different public addresses, and cut one from a backend. No phone of that balancer was served, during the cut or in a later drain.

A worker replies through whichever balancer delivered, and the relay sent the reply from its own socket.

Balancers tell each other their public addresses. One that gets a reply for an address that only another has passes it to that one (`balancer/way_out.rs`). This also makes it harmless that a
worker believes that the relay has the address. If phones reach a balancer at another's address, as when an address moves, it takes the address for its own too.
`a_reply_leaves_from_the_balancer_that_has_its_public_address` fails without the fix.

Relaying only through balancers with the same address was rejected, since such a fleet would have no relay at all.

A relayed reply takes one more hop. Where balancers' addresses differ, each packet costs one lookup in a small table. Both balancers must be later than release 0.2.
