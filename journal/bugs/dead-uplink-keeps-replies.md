# Replies stayed on a balancer whose link to phones was dead

Status: partly fixed

The independent test of the core found it, against P3. Its script was lost, so the case was worked out from the bug's description and the code. A balancer's link to phones died, and the router turned to another balancer.
Stock clients that were waiting for data got none, and their sessions were left to time out.

**Cause.** A worker replies through the balancer that last delivered, for as long as that one answers heartbeats. The kernel refused no send, so the balancer knew of no trouble. A client that only listens sends nothing by the new balancer.

**Fix.** While a client stays silent, every second probe of its session goes through another balancer with the same public address, each in turn. The client's acknowledgement then moves the replies. It needs no knowledge of why the link is dead.

**Test.** `faults/run dead-uplink-keeps-replies`.

**Cost.** No datagram is added. If the other balancer is the one with the dead link, a silent client gets half of its probes.

**What failed.** Sending all of a session's datagrams the other way after such a timeout also diverted the challenges of a phone that had just returned. `slow-balancer-makes-moves-late` then broke P8 at 19 of 4,000 seeds, and at none with probes alone.

**What is left.** The balancer still does not know, and stays ready. If the router goes on sending it phones, because only the way out is dead, stock clients there are not served. The fault model now says so, and `our-client-gets-round-a-mute-uplink` checks that ours is.
