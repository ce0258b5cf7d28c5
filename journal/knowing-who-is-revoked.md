# When a backend knows who is revoked

[One plain lease](one-plain-lease.md) has replaced this design.

**The problem.** A failed renewal extended service as a good one did, so that an outage of the ledger would stop nothing. A backend that was cut off therefore served a revoked driver for as long as the cut lasted.
It needs a way to tell its own cut from an outage.

| Option | Outcome |
|---|---|
| Serve only after a good renewal | An outage stops every session |
| Go on while NATS joins it to most of the last roll | A majority can be cut off too, a newcomer has no roll, and losing NATS with the ledger stops the fleet |
| Go on only while the balancers hear no other backend that is well | Tried, since it needs no new field. A backend with no ledger is always well, and one whose store has failed may read the ledger |
| Go on only while the balancers hear no other backend that reads the ledger | Tried. It says nothing of a time in which the backend heard no balancer, so a gap of 10 s held it for the rest of the outage |
| Go on after any gap, if nobody reads the ledger now | A backend that slept through a revocation would serve that driver throughout the next outage |
| **Go on only while the balancers say that nobody has read the ledger since this backend last served** | Chosen. A backend that carries traffic hears a balancer, whatever else it has lost |

A backend's heartbeat gives the age of its last [prompt](bugs/slow-ledger-holds-sessions.md) read, and each balancer's answer gives the least age that it or its peers have heard. Nobody passes on an age that has come back to it, since each trip would shift it.
A backend that follows the ledger and has not read it for 5 s is also impaired, so new sessions go elsewhere.

A balancer with no quorum may be on the small side of a cut. Ignoring it would stop a fleet of two balancers that loses one in an outage, so its word counts while it reaches every worker.
It forgets lost workers after 200 s or [in a restart](bugs/restarted-balancer-speaks-for-a-cut-off-zone.md), so the backend remembers how many there were.

Nodes of a895c637 send neither field, and count as saying no. Counting a well one as a reader would let an old backend with no ledger stop the new ones throughout an outage. The price is that a cut-off backend serves on, as that release did, until a balancer and a backend that reads the ledger are upgraded too.

A peer's heartbeat may have waited in a socket through a pause. So it is dated by this backend's own latest heartbeat that NATS has brought back.
A backend offers its list only while it serves, or two that are cut off together would keep each other caught up.

My first version held as soon as another backend was in touch. The simulation's ten-minute outage showed that every outage then ends with a hold, since one backend is first to return. The others now have 4 s.

Sessions are held and not closed, because they must outlive a cut of 8 s. The valve held only what phones send, so a service could still talk to a revoked driver. A stream's writes now wait for it too.

## What cannot be fixed in this way

- **Backends that all start in an outage** admit nobody. A run in which a driver was revoked while they were stopped looks to them like one in which nobody was.
- **A backend with no lease is known only to those that heard it.** If they all stop before the ledger returns, no `gone` follows it.
- **A side of a cut that has the quorum, and neither the ledger nor NATS,** goes on. To it, the other side has died with the ledger.

## Two regions

Take two runs. In one the west burns down with the ledger, and the east must go on, since an outage of the ledger stops no session. In the other the link is cut, and the west must answer `revoked` within 15 s.
The east receives the same packets in both, so it cannot both serve in the first and hold in the second. The west's answer names the east's backends in `lapsed`.

| Option | Outcome |
|---|---|
| Hold unless most of the last roll is heard | Losing the ledger's region stops the other, which is what a second region is meant to prevent |
| Always go on | A revoked driver is served even where nobody can reach the backend to tell it |
| **Hold if the backend has no NATS either** | Chosen. It could pass on no update, ping or photo anyway. One that has NATS can be sent the revocation there |

The expected failure `cut-off-region-with-its-own-nats-serves-on` shows what is left.

## One rule of merging

Memory took only a request that refused more, while the ledger took the higher sequence. Both now take the higher sequence, so a lift works in an outage too. The ledger gives a request without a sequence the highest, so the driver's uncommitted entry is committed before it.

## The checks

The simulation's rule that a running backend always serves excuses only one that hears no balancer, or has gone a term without word while another was well. An earlier version excused any pause, and so hid a bug. That is now a planted fault. The Spin models do not have the new rule, which only serves less than theirs.
The recorder no longer excuses a second `arrived` from a lapsed backend. It also dates a refusal by the backend's log, since the phone learns of it a trip later.

## The independent reading

The two runs prove what they claim, and also cover a zone with no quorum and backends that all start in an outage. But holding [breaks the other promise](bugs/wider-outage-holds-sessions.md), and stops named services, which the table overlooks.
They do not cover a split's hold, a backend that is known to be dead, or [a revocation just before an outage](bugs/slow-ledger-lets-a-lapsed-backend-serve.md). A missing `gone` is beyond help only if the hearers lose their disks too.

The simulation's new excuse is sound, since a backend that hears no balancer has no traffic to stop. Its rewritten one had come to excuse a short hold when all lose the ledger together, and is strict again.
It still excuses more than the promise: 8 s after any pause, and a hold from 5 s without word, where the manual says 8. It has no balancer without a quorum, and no rule for regions.
