# A confirmed ping was lost if its backend or NATS server died

Status: partly fixed

The benchmark of dispatch lost 191 to 441 of 400,000 pings when it killed a NATS server. Those that the server had not yet taken [are sent again](events-lost-in-a-nats-cut.md).

A ping is still lost if its backend dies before publishing it, or if the server dies between taking it and passing it on. A phone's confirmation means that a backend has
the ping, as the manual says. Confirming only after NATS would make phones hold their pings through every outage of NATS, and core NATS still promises no delivery.
The sequence in `Nats-Msg-Id` shows such a gap.

`faults/run confirmed-ping-dies-with-a-node` shows what is left.

No design over core NATS covers the server's death, since it acknowledges nothing on a subscriber's behalf. For the backend's death, one fix is left, and has not been tried: the phone keeps each confirmed ping
until the backend says that NATS has it, and sends it again on its next session. That adds a packet to each ping, and still loses the ping if the app ends too.
