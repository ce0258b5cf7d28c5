# What the recorder and the audit found in the design with a ledger

Both were ported by someone who wrote none of the store, dispatch or the fleet. All runs used debug builds on a busy machine, PostgreSQL 15 with a synchronous
standby, and a stream of three copies on nats-server 2.9.10. No newer NATS was to be had.

## Rules that had to change

| Rule | Why |
|---|---|
| A ping's wait behind a failed node | A ping is now confirmed only by the stream. While NATS is at fault, and for 20 s after, the rule times the ping's way to a backend. That is what it timed before. |
| Each event comes once | Any event may now come again with its `Nats-Msg-Id`. A copy with another ID still fails. |
| A revocation is saved | It was looked for among the store's marks at the end. The recorder now reads the ledger's row after each answer. |
| Every backend answers `homing.online` | After a death, a pause or an outage of the ledger, it allows the 15 s that leases promise, where it allowed 8. |
| The stream keeps each event once | An event that the stream acknowledged and lost, or kept twice under one ID, is counted apart. So is an arrival that died with its backend. |
| A photo is synced before its receipt | The audit now follows the write, the commit and the folder's link, in that order. |
| A ready balancer loses no packet | A doubted packet from an unproven address is dropped on purpose. |

New rules check that a ping is `Saved` just if a stream is named, that photos' events can be fetched with no gap, one for each receipt, that a killed backend is announced,
and that a folder has each photo under its name.

**Two mistakes of the port.** The first count of what NATS had lost included events that came after the stream was read, and blamed NATS for 233 in a run that lost none.
The first allowance for doubts covered every packet from a new address, and a planted fault then went unnoticed. It now needs the doubt to be on the wire.

## Findings

FINDINGS
