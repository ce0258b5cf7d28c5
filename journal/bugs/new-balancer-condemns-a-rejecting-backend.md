# A balancer that starts while a backend's firewall rejects gets that backend declared dead

Status: open

The simulator found it, at plain seed 753016, which is kept as a scenario file. The backend's heartbeats got out, and the cut lasted only 7 s, but its
sessions were reset 0.6 s after the new balancer had started, against P3. It shows with 28 of 40 other seeds.

**Cause.** It is not traced. [The verdict on a closed port](rejecting-firewall.md) waits for a missed heartbeat, and a backend that receives nothing
cannot learn of the new balancer, so it probably never sends that one any.

**Test.** `faults/run new-balancer-condemns-a-rejecting-backend` shows it.
