# `offline`, `backends` and `revoked` left out the backends beyond a cut, on both of its sides

Status: fixed

The independent test of the core found it twice. A zone with a balancer and a backend was cut off. The larger side declared that backend dead and said `revoked`,
while the backend went on serving the driver. And once the zone's balancer had restarted, the zone said `offline` and `revoked` for the whole fleet, with `backends: 1`.

**Cause.** A roll call is held against the balancers' count of backends. That left out a backend that had been declared dead or never heard, on the ground
that a backend stops serving after 11 s without an answer. It does not stop while a balancer on its own side answers.

**Fix.** A balancer says in its heartbeats when its count may be short, and a worker takes no such count as complete. It may be short while the balancer is out of touch,
and while it both misses a balancer and lacks a node that was not seen to end. The second holds for 12 s more, since a backend serves that long after its last answer.
Every backend goes on serving its phones, and a revocation still takes effect wherever it arrives. Only the answers become `unknown`.

**Tests.** `no_count_leaves_out_the_backends_beyond_a_cut`, `a_fleet_that_has_lost_a_zone_has_a_count_again_on_an_operators_word`,
`losing_only_a_balancer_or_only_a_backend_leaves_a_count`, and the case `cut-off-zone-is-left-out`.

**Cost.** A fleet that loses a balancer and a backend in silence, or half of its nodes, says `unknown` until 12 s after the balancer is back, or until `homing forget-absent`.
A heartbeat has one more byte.

**Rejected.** Stopping a backend that hears only balancers that are out of touch would stop a fleet that has truly lost half of its nodes. Letting it serve on a recent
reading of the store would tie its pings to the store, delay every `revoked`, and leave `offline` false.

**Still open.** A backend that starts beside a balancer that was cut off alone is left out, as the case `newcomer-beyond-a-cut-is-left-out` shows. The larger side sees just what it sees
when one balancer's machine is off, which must cost no answer. The backend sees just what it sees when the rest of the fleet is lost, and then it must serve.
A side whose balancers have all lost their disks, and do not list the one beyond the cut, also forgets the cut after ten minutes. It can do so sooner, above all if a balancer is added there while no count is recent, as `new-balancer-hides-an-unlisted-zone` shows.
That side sees just what it sees when a stopped fleet starts again with a balancer at another address and one backend fewer, which must end in true answers.
Random restarts on a virtual clock also showed it where a lone balancer drained and came back with an empty disk.

**Since then.** Dispatch no longer reads the balancers' count. Its roll is the backends that hold [a lease](../leases.md) in the ledger. `revoked` names a backend that has lapsed, and `arrived` follows `offline` when it returns. See `faults/run cut-off-backend-is-named-and-catches-up`.
