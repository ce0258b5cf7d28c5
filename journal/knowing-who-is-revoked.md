# When a backend knows who is revoked

**The problem.** A failed renewal extended service as a good one did, so that an outage of the ledger would stop nothing. A backend that was cut off therefore served a revoked driver for as long as the cut lasted.
It needs a way to tell its own cut from an outage.

| Option | Outcome |
|---|---|
| Serve only after a good renewal | An outage stops every session |
| Go on while NATS joins it to most of the last roll | A majority can be cut off too, a newcomer has no roll, and losing NATS with the ledger stops the fleet |
| **Go on only while the balancers hear no other backend that is well** | Chosen. A backend that carries traffic hears a balancer, whatever else it has lost |

That makes "well" a claim about the ledger. A new backend used to look well until its store had failed a check, which would have held the whole fleet at each restart in an outage. So a backend is now impaired unless it has read the revocations in the last 5 s.

A peer's heartbeat may have waited in a socket through a pause. So it is dated by this backend's own latest heartbeat that NATS has brought back.
A backend offers its list only while it serves, or two that are cut off together would keep each other caught up.

My first version held as soon as another backend was well. The simulation's ten-minute outage showed that every outage then ends with a hold, since one backend is first to return. The others now have 4 s.

Sessions are held and not closed, because they must outlive a cut of 8 s. The valve held only what phones send, so a service could still talk to a revoked driver. A stream's writes now wait for it too.

## What cannot be fixed in this way

- **Every other backend is impaired, but one reaches the ledger,** as when the store is down for all. A backend that has lost the ledger and NATS then hears just what it would in an outage, and serves. `revoked` names it. The case is `failed-store-hides-a-cut-from-the-ledger`.
- **A backend that has no ledger looks well throughout,** so beside one the others hold their sessions in an outage. This rule brought that bug, and its case is `backend-without-a-ledger-hides-an-outage`. A count in the balancers' answers of the backends that read the ledger would mend both.
- **Backends that all start in an outage** admit nobody. A run in which a driver was revoked while they were stopped looks to them like one in which nobody was.
- **A backend with no lease is known only to those that heard it.** If they all stop before the ledger returns, no `gone` follows it.

## One rule of merging

Memory took only a request that refused more, while the ledger took the higher sequence. Both now take the higher sequence, so a lift works in an outage too. The ledger gives a request without a sequence the highest, so the driver's uncommitted entry is committed before it.

## The checks

The simulation's rule that a running backend always serves now excuses one that has missed a ledger that was up, or was paused, and that NATS joins to no backend in touch. The Spin models do not have the new rule, which only serves less than theirs.
The recorder no longer excuses a second `arrived` from a lapsed backend. It also dates a refusal by the backend's log, since the phone learns of it a trip later.
