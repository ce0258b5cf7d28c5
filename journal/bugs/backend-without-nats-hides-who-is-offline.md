# While one backend is cut from NATS, no answer is `offline`

Status: fixed for a backend that is being stopped

**Found among** the known issues that had no case.

**Cause.** `offline` needs the word of every backend of the roll. One that has lost only NATS renews its lease, and can answer no roll call.

**Fix.** The manual's remedy is to mend or stop it. But a stopping backend stays on the roll while it [waits for NATS to take its departures](drain-drops-a-departure-while-nats-is-away.md), so the remedy took as long as the drain.
Once its workers have stopped it can never have a driver again. If it misses calls, its lease then takes the note of a backend that serves only gateways, for which no call waits. Backends of 0.3.0 still wait for it.

**What is left.** A backend that runs on still turns `offline` into `unknown`, even with no phone. While it may admit a driver, that answer is the true one: in one run Ann arrived there a moment ago and in the other she did not, and the caller has heard the same in both.
So it would have to answer through the ledger, or promise there to admit nobody. Both are possible, and neither was built.

| Option | Why not |
|---|---|
| Promise in its lease to admit nobody | It can take that back only through the ledger. If that then fails, it must refuse drivers, though an outage of the ledger is to stop no session, or else admit them and make an `offline` false |
| Let its lease lapse on purpose | A renewal is how it reads revocations. It would be announced as `gone` while it runs, and named in every `revoked` |
| Carry roll calls through the ledger | Each call would need a commit and a poll, at up to 1,000 calls a second for each caller |

**Tests.** `stopping-backend-without-nats-hides-who-is-offline`. The expected failure `backend-without-nats-hides-who-is-offline` shows the rest.

That fix at first [hid a stopped backend's pings](stopped-backends-pings-are-not-waited-for.md), so it now has a note of its own.

**Later.** What was left of this ended when [a backend came to speak through its lease](../speaking-through-the-lease.md).
