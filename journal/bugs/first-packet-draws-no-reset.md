# The packet that finds a backend dead gets no reset

Status: partly fixed

**Since the redesign.** The longer wait for a worker that speaks behind its closed port now counts from when its heartbeat was sent, and the case passes ([the reasons](../what-a-balancer-can-know.md)). Heartbeats that are over 0.7 s late still make the reset late. What follows describes the design before it.

The independent reading of the checks found it, in dense seed 700001501. A backend died just after a slow spell. Its phone was reset 2.3 s after its first unanswered packet, where P2 allows a round trip and 1 s.

**Cause.** There were two. A balancer held packets for a verdict only once the port was reported closed, so those that drew the report had gone, and the reset waited for the phone's next packet.
And the verdict waits 550 ms from the arrival of the worker's last heartbeat, which the slow spell had held up for 600 ms.

**Fix.** The report quotes the packet, so the balancer holds the quote and answers it once its owner is dead (`homing-fleet/src/balancer/held.rs`). No worker has spent that packet's credit (P6).
The quote must pass the tunnel's MAC. That covers the length, which a quote of over 520 bytes does not give, so the balancer tries each length, for at most 1,000 quotes a second.

Dense 760019673 showed a third cause. The longer wait for a worker behind a rejecting firewall outlasted the firewall. A heartbeat that shows that the worker hears now ends it.

**What is left.** The second cause remains, and the case's slowest close is now about 1.1 s. A heartbeat that arrives after the report may come from a living worker that is slow and behind a rejecting firewall.
Until its next heartbeat is overdue, a balancer has seen just what it would see of a dead one. So for a long enough delay no rule keeps both P2 and P3, and this one keeps P3.

**Tests.** `faults/run only-packet-draws-no-reset`, and in homing-fleet `the_packet_that_finds_a_port_closed_draws_a_reset`, `a_report_with_a_forged_quote_draws_no_reset` and `a_firewall_that_has_gone_does_not_slow_the_verdict`.
`faults/run first-packet-draws-no-reset` shows what is left, in about one seed of 40.

**Cost.** Guessing lengths takes up to 5% of a packet thread, between a death and its verdict.
