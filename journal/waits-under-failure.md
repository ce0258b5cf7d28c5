# Timing what a driver feels when a node fails

**Problem.** The headline left out every handover that met a failed node, and pings were not timed at all. With the new clocks and
the product of 393e0ae (seed 1, p99.9): a silent balancer of 16 cost 10,674 ms, one of 4 cost 10,691, a slow one 820 and a lossy one 1,377.

**Decisions.**

- An interrupted handover's clock used to stop when its session ended, which made a quick reset look like a quick handover. It now
  runs until an echo on whichever session, and one that never gets an echo counts as infinite.
- A ping *met a fault* if the first packet that carried it to the router was given to a failed node. Counting every ping of a phone
  whose node failed at some time would dilute the percentile with pings that were never late.
- A percentile of no samples is 0 in the report. The first version of the goals table therefore showed "met" for pings that nothing
  timed. It now counts as infinite there.
- `degrade` acts on a node's traffic with other nodes, so a packet through a balancer is delayed once each way, heartbeats too.

**`degrade` with real processes.** `tc netem` and an nftables `queue` were the obvious tools, and the test kernel has neither.
Delaying inside the phones' thread would have spared the heartbeats. So firewall rules rewrite the destination port to a delay
line, and rewrite the source port back when it sends the datagram on. The nodes still see plain UDP from each other's addresses.

**P10.** A lost disk used to spare its photos, and the check hashed every file on every node, so it passed with a store on each
backend. A disk is now the whole folder that a node runs in, and each receipt is read back with `homing photos read`.
A store planted on a disk that is then lost fails the check.

**Links.** Earlier runs on many machines blamed late handovers on the links by comparing logs by hand. The run now stamps its own
bundles and sounds the tunnel's links. Coincidence is not cause, so the report also gives the share of all times and ways that
were in trouble: 16% in the first rehearsal (500,000 phones), where 909 of 911 late handovers met trouble.
