# One plain lease decides who may serve

**The problem.** A backend that could not renew its lease had to choose between serving a driver who might be revoked and stopping a fleet whose ledger was only down.
[The last design](knowing-who-is-revoked.md) guessed which, from its balancers, from NATS and from the other regions' fingerprints. Thirteen files carried the time of the last read.
Eight expected failures showed it guessing wrongly in both directions: five served a revoked driver, two stopped a sound fleet, and one lost a `gone`.
A cut and an outage send a backend the same packets, so no further evidence could settle it.

| Option | Outcome |
|---|---|
| Add evidence for each remaining case | Each earlier addition had brought the next case |
| A term of 60 s, and `revoked` waits until every lease renewed in that time has the revocation | The first proposal. `revoked` would be absolute, but would take 60 s after each crash, against a promise of 15, and a slow failover would stop every service |
| **A term of 5 minutes. `revoked` comes once the lease has lapsed, and says when the terms end** | Chosen |

The last two were weighed on paper, and only the last was built.

## The rule

A backend admits drivers once it has held a lease. It passes traffic to services and gateways for a term from the start of its last renewal that read every revocation. Nothing else is ever held.

- **The time in the answer uses no wall clock.** A backend counts a lapsed lease's term from the moment at which it first saw the lapse. That is at least 8 s after the term began, which also covers clocks that run a little fast.
  The ledger's stamp would give a shorter time, but a step of its clock would then make the answer false. A backend that has just started overstates the time by up to a term.
- **A term is an hour at most,** because the ledger forgets a lapse after an hour.
- **A stream to a named service is reset, and a gateway's session is held.** The valve that holds a session drops every packet with a stream's bytes, which would hold the pings beside them.
  So each half of such a stream checks the term when it is read or written. A timer would lose the race with the bytes that wait in a socket through a pause.
- **A restored ledger renews a term, but lets no newcomer in.** Otherwise every service would stop five minutes after a restore, while `recover` may take hours.

## What it costs

- An outage that outlasts the term stops named services and gateways with certificates. They used to go on.
- A backend that is cut from both the ledger and NATS serves a revoked driver's services for up to a term. In the cuts that it guessed rightly, that used to be 8 s.
  It also takes that driver's pings for as long as the cut lasts, and publishes them afterwards. It sends its phones to the others after about 10 s, if the balancers reach any.
- A backend that starts in an outage stays unready. It used to copy the list through NATS.

## Beside cf46680e

Such a backend still guesses, so it must still hear of the others' reads. Heartbeats carry that age in its old place, as a note that means nothing to the fleet.
It is now given for every read, where it used to be given only for prompt ones. So beside a very slow ledger an old backend may hold sooner, and never later.
An old lease records no term, and a `revoked` that names one gives no time. An old backend that never had a lease is named only by other old ones.
New backends send no fingerprints, so an old region does not know that a wholly upgraded one exists.

## The checks

The simulation gives each backend a term of its own, from 10 to 39 s. Its checker had excused a backend that heard no balancer, had lately woken or had never reached the ledger. It now excuses none of those.
Three planted faults break its three rules for terms: a fast clock, a slow one, and a lease that records less than its term.
In Spin, `answers.pml` no longer excuses a backend that has never reached the ledger, and catches one that admits on a copied list. `leases.pml` shows that a term began well before its lease can lapse.
