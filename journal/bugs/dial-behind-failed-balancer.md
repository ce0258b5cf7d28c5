# A phone that dials while one balancer has failed waits for seconds

Status: open

The independent record of a whole cluster found it. With one of four balancers hung, 10 to 13% of 400 apps waited over 1 s, and the longest 25 s. With
16 balancers it was 0.6%.

**Cause.** The first race of handshakes uses two ports and each later race one (`homing-quic/src/dialer/race.rs`). An unanswered race is given up only
after 1.5, 3 and then 6 s.

**A fix to try.** While no handshake of a race has been answered, send each repeat from a new port.

**Test.** `faults/run dial-behind-failed-balancer` shows it.
