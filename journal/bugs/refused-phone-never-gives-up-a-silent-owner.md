# A phone whose second session is refused may get no error for a silent owner

**Found by** the independent test of the rule that forgives no round on a lossy path. That rule did not cause it.

The promise: with a serving balancer, our client reports a silent owner within 15 s (P2).

**How it showed.** Five balancers share an address, and three are paused, so there is no quorum. The owner is cut off, and the other backend is full.
In two runs, 14 and 16 of 40 sending phones had no error after 36 s. On c9478e82, 10 had none, and with the client of a895c637, 15. With no balancer paused, all get one.
With two paused and no quorum, 6 of 120 hung, against 5 on c9478e82. Their logs showed that their dials kept being refused, so they did hear the fleet.

**Cause.** A vigil counts rounds in which the fleet was heard, and forgives one miss. With no second session, a round checked by the session's own port and by two others in turn.
If its own led to a paused balancer, both others did too in about a third of the rounds, so the count began again and again. The earlier guess was wrong: the port of a refusal was tried, but only once.

**Fix.** Each round also checks by the port that last drew a doubt, unless the session's own draws them. A second session's port already served in that way.

**Cost.** One more small packet every 0.9 s, while such a session is doubted.

**Tests.** The case of this name, and `a_phone_that_hears_one_balancer_gives_up_though_most_are_silent`, which asks for the error within 15 s on 100 seeds.

**An independent reading.** The unit test fails without the fix. On real processes, with three of five balancers paused, 40 of 40 sessions outlived six cuts of their owner, each of 7.5 s and 1.5 s apart.
The count now also ends for some living owners, where it used to hang. These are from the unit tests' world, with 300 seeds each and a second session refused, and were not shown on real processes:

| Fault | Before | After |
|---|---|---|
| Of 16 balancers, 12 have hung and 3 cannot reach the owner | 249 served in 30 s, 9 closed | 274 served, 25 closed |
| Of 5, 4 have hung. 10% is lost, and the owner wakes for 1 s between two silences. | 1 closed | 8 closed |
| The same with 3 hung and 20% lost | 5 closed | 4 closed |
