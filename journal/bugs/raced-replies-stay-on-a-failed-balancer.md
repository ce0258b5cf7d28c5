# An attacker who races a stock client's packets keeps its replies on a failed balancer

Status: open

The audit found it: no reply came during a 12 s cut of the phone's former balancer. It needs balancers with different public addresses.

**Cause.** Every original is a duplicate, and a duplicate never moves the way back (`delivered_below` in `homing-quic/src/paths/server.rs`).

**A fix to try.** Follow a duplicate while the present way is known to be dead.

**Test.** `faults/run raced-replies-stay-on-a-failed-balancer` shows it.
