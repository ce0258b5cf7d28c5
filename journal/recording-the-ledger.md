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

The recorder ran `planned`, `leader-lost`, `zone-cut`, `zone-cut-ignored` and `slow-screen` twice, and once each `nats-stopped`, `zone-cut-from-ledger`, `ledger-fails-over`, `ledger-away`, `chaos` and
`single`. The last was on Garage and the rest on a folder, on four builds. None had a false answer, a wrong receipt, or a lost ping or photo's event that the stream had not acknowledged. It caught all 54 planted faults.
The audit ran each of its 20 usual stories in their short form, and the last run of each passed its checks.

| Run | Finding | Outcome |
|---|---|---|
| `zone-cut-ignored`, one run of two | After the cut healed, the stream went back to the log of the server that had been cut off. It lost 159 events that it had acknowledged, and kept 86 pings twice. | NATS 2.9's fault |
| `zone-cut-ignored` | An arrival or departure that a backend held when it was killed in the cut was lost, which the subscriber and the stream showed three times. | By design. `homing.gone` stands for them. |
| `zone-cut-ignored` | Two sessions timed out in one run, and four in the other, with the router still sending to the balancer that was cut off. The five that were traced were quinn's. | A stated limit of cuts |
| `slow-screen` | With no fault, one session's data from its backend waited 43.7 s, while its pings went on arriving. Two packets then came 13 ms apart. | Not traced. It did not recur in seven other runs, nor in 1,200 seeds of like traffic on the virtual clock. The likely cause, [a long wait of the pacer](narrow-and-changing-links.md), is fixed. |
| `ledger-fails-over`, `zone-cut` | An update for a silent phone was answered `unknown` after 6.5 s, where the manual says 5. | Not seen in eight later runs |
| The audit's `deaths` and `faults` | A backend was killed between a folder's link and its sync, and the repeat got a receipt with that name never synced. | Fixed: a link that exists is synced too |
| The same | A phone that kept moving while its backend had vanished ended with `OutOfIds`, since the search before giving up had spent its IDs. | Fixed: that end is reported as the loss of the backend |
| `faults`, one run of four | A balancer woke from a pause of 12 s, said that it was ready, and lost a packet that came 3 ms later. | Not traced |
| `rolling` | The last old balancer drained for its full 90 s while old backends still ran. | Drain the old backends first |
