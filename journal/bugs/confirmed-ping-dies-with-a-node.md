# A confirmed ping was lost if its backend or NATS server died

Status: partly fixed

The benchmark of dispatch lost 191 to 441 of 400,000 pings when it killed a NATS server. Those that the server had not yet taken [are sent again](events-lost-in-a-nats-cut.md).

A ping is still lost if its backend dies before publishing it, or if the server dies between taking it and passing it on. A phone's confirmation means that a backend has
the ping, as the manual says. Confirming only after NATS would make phones hold their pings through every outage of NATS, and core NATS still promises no delivery.
The sequence in `Nats-Msg-Id` shows such a gap.

`faults/run confirmed-ping-dies-with-a-node` shows what is left.
