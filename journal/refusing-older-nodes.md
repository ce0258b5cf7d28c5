# Leave out nodes that are older than the last release

**The problem.** Eight fields of the heartbeats were optional, so that a895c637 could run beside cf46680e. A missing field then read as a default, and a default is a statement.
A backend of a895c637 also commits a delivery's marker before its photo if today's phone resets the photo's stream. No phone can avoid that, so such a backend must get no sessions.

**The options.**

| Option | Why not |
|---|---|
| Raise the messages' version | cf46680e would drop the new nodes' messages, and the upgrade would need a full stop. |
| Make the fields required, and drop what does not parse | It is the least code, but an old node would be `starting` for ever, and nothing would say why. |
| Read old heartbeats whole, and mark the member | Every rule of placement and of the quorum would need that case. |

**The choice.** The fields are required. An authentic heartbeat that ends too soon is read only as far as its sender and stamps, as `Body::Outdated`.
A balancer challenges it like any other, so a recording names nobody, and lists up to 32 such senders for `homing status`. Nothing else knows of them.

**What it costs.** Packets with an old backend's IDs are still forwarded, since routing has no state, so sessions that it already has are not closed by this rule.
A router can still send phones to an old balancer, which counts in no new balancer's quorum. A bridge's heartbeat has gained no field, so an old bridge is not noticed.

**What stays, against the first plan.** The plan was also to delete the courier's handling of a phone that sends no origin or no flags, and the lease's bit `RECENT`.
But cf46680e's `docs/wire-formats.md` lets any client omit those, and its backends name no lease in their photos' events unless every lease has that bit.

## The upgrade's test

`rolling-upgrade-loses-nothing` takes its commands and settings from the changelog's numbered steps, so a step that does not work fails it.
Its first form waited for each driver's next step in turn, which took 10 s for each state of the fleet, and looked like a slow product.
