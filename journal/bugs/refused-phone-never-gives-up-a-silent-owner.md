# A phone whose second session is refused may get no error for a silent owner

**Found by** the independent test of the rule that forgives no round on a lossy path. That rule did not cause it.

The promise: with a serving balancer, our client reports a silent owner within 15 s (P2).

**How it showed.** Five balancers share an address, and three are paused, so there is no quorum. The owner is cut off, and the other backend is full.
In two runs, 14 and 16 of 40 sending phones had no error after 36 s. On c9478e82, 10 had none, and with the client of a895c637, 15. With no balancer paused, all get one.
With two paused and no quorum, 6 of 120 hung, against 5 on c9478e82. Their logs showed that their dials kept being refused, so they did hear the fleet.

**Cause.** It was not traced. A guess is that every port for which the session has an ID leads to a paused balancer, and that it does not try the port on which a refusal came.

**Open.** No fix was tried. The case of this name shows it, as an expected failure.
