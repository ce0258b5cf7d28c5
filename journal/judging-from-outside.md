# Judging the promises from outside

## The problem

A checker that reads the product's counters agrees with the product's mistakes. So the checkers get only the simulated wire, the phone's keys and what applications read. That leaves three questions: whose packet a datagram is, when an address counts as validated, and how the checks stay exact when 2 million phones are spread over many machines.

## Choices

**Whose packet.** The plan was to map the ID in a reply to its session. Our client's own ID turned out to be empty, so the checker tries the keys of the sessions whose packets came from that address, latest first. A phone's address has one. A single forged victim address can have all of them, so the list stops at 64, and replies that no key opens are counted in the report.

**Validated.** An address is validated for a session when a response to a challenge that was delivered there reaches the router, from any address. What a packet proves is read once, when the phone sends it, and travels with it in a small note, so nothing is decrypted again at the router or for a replay.

**Addresses across machines.** Logging every datagram to a forged address and sorting the logs by time would have made P6 depend on the machines' clocks, and on 6 million records for the headline attack. Instead the port decides which thread owns an address, and one ledger sees all its traffic in order.

**IDs across machines.** Two million phones with 24 IDs each and one rotation are issued about 100 million, which is 800 MB of fingerprints. Each machine checks all of its own, and passes on only those that phones used, about a tenth. An ID issued twice, on different machines, and unused on one, would be missed.

**Seeded TLS.** An Ed25519 certificate makes sizes repeat, but tampering and the flood guard depend on the ciphertext itself. The deterministic engine therefore gives rustls a seeded random source, seeded X25519 keys and a fixed clock. A test compares the stored results of two runs byte for byte.

## Where the checkers were wrong

Each of these first showed as a violation in a random scenario or in the demo.

| It assumed | In fact | Now |
|---|---|---|
| Every ack-eliciting packet draws an answer | A lone path response draws none, and nor does the second copy of an answered packet | Responses do not count, and packets count only 500 ms apart |
| A rebinding's losses start after its probe | Its first packet is reported just before the probe | A loss at that instant counts |
| A worker's IDs always route | A replayed ID under a retired key must not | Only keys still in use count |
| A close is due whatever the fleet's state | A balancer that hears half the fleet or less must reset nothing | Excused, as the design says |
| A cut from one balancer is never silence | It is, if no other balancer is left | Excused after 8 s |
| Only size probes are too big | After the MTU shrinks, so is the packet with the handover's probe | That one counts as a loss |
| A path's round trip is known from its first packet | That packet may still be in a 1 s queue when the next move comes | Its time in flight so far counts |
| Replies go through the phone's own balancer | For one heartbeat after that balancer returns, they go through another, which may have failed | That counts as interrupted |
| Any packet ends a run of silent paths | A standby path may answer while 23 new paths do not | Only the new path ends it |

A second reader found one that was too lax: a loss after P2's deadline excused a close that was already late. P2's clock once started only at a packet that asks for an answer. It now starts at any, since [balancers answer bare acknowledgements too](verdict-of-death.md#the-bare-acknowledgement).

Seed 19210 reported an ID as issued twice. It was one frame, delivered twice to a closed session: the checker remembered only the last session that had ended, so a closing packet opened a second record for an earlier one. It now opens a record only for a higher serial.
