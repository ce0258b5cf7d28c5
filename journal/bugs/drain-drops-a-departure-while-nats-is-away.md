# A planned stop drops arrivals and departures while NATS is away

Status: fixed up to `backend.drain_limit`

**Found by** the reading of the recorder's J2, which excused it.

An event is promised to stay with its source until its next owner has acknowledged it, and only a death may lose one. A backend that was stopped while NATS was down exited at `backend.drain`, and logged how many it dropped.

**Cause.** The drain waited for every event only until `backend.drain`. That suits pings and photos' events, which their phones and the ledger still have. Arrivals and departures have no other copy.

**Fix.** It waits for those until `backend.drain_limit`, which is how long the operator lets a drain last in all, and logs that it does.
A handler that is cancelled announces its departure as it is dropped. That used to come after its worker was reported stopped, so the drain could find nothing to wait for. It now comes before.

**What is left.** An outage that outlasts `backend.drain_limit` still drops them, as a second signal does. The backend logs the count, and `homing.gone` stands for the departures. This is a choice, and no proof.

| Option | Why not |
|---|---|
| Wait for ever | A machine whose NATS stops first would never shut down, since the node extends systemd's timeout. An operator who wants this can raise the limit |
| A file in the state folder | It helps only where the same machine returns, and its events would come after their `gone` |
| Leave them in the ledger | It would close the gap while the ledger answers. But whoever announces `gone` must publish them first, and backends of 0.3.0 would not. It was not built |

**Cost.** While NATS is away, stopping a backend that had sessions takes 2 minutes by default, where it took 30 s.

**Tests.** `drain-drops-a-departure-while-nats-is-away`. The expected failure `outage-of-nats-outlasts-the-drain-limit` shows the rest.

**Later.** What was left of this ended when [a backend came to speak through its lease](../speaking-through-the-lease.md).
