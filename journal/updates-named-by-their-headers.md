# An update is named by its sender, key and sequence

**The problem.** [A sender and a sequence named one update](one-identity-for-each-update.md), so a retry could add, drop or change its key. To tell that such a retry was a replaced route,
the ledger kept a trace of each key that an update had had, a span for each group of senders, and a list of keyed sequences. Backends kept 65,536 recent keys, and 16 refusals for each session.
Each of those was bounded or could be away, and each bound was a bug: a replaced route was shown in an outage, a `superseded` update was shown after a restart, and a plain update stayed `unknown` while the ledger was down.
Four expected failures showed that, after three rounds of patches.

| Option | Result |
|---|---|
| Commit a record before every answer | It is exact, but every plain update would wait for the ledger, and an outage must stop none. |
| Raise the bounds | The bugs stay, further out. |
| Require a sequence, and delete the picked ones | Dispatchers that follow the manual would be refused, and gain nothing. They were never promised an order. |
| **A retry repeats its headers. Anything else is another update.** | Chosen. |

**What went.** The recent keys, traces, spans, the keyed list, the refusals, the second's wait after an arrival, and the queue that kept plain updates in turn behind a question to the ledger.
An update with a key now writes two rows where it wrote five, and no plain update reads the ledger. Old traces and spans expire by themselves within 37 days.

**What stayed.** A phone still knows an update by its sender, sequence and body too, because that is in its folder's format and costs the fleet nothing. So most changed retries still show once.

**What it costs.** A dispatcher that changes a retry's key gets no error, and may have a replaced route shown.

## A doubted route

A phone that answered "unknown" for a route was sent it again under an ID outside its key's order, so it could [follow its replacement](bugs/released-app-loses-a-kept-update.md).
That served apps of 0.2, which doubted whatever an earlier run had taken. Our later phones doubt a route only when they have read a replacement long ago, so for a while every doubted route was retired.
That was wrong. The last release's wire formats let any other client answer so, and it cannot see whether an update has a key. `doubted-route-comes-again` lost a `kept` route that way at its first try.
So a phone that does not say that it heeds message 14 still gets the route again, and gets kept updates one at a time. The wrong order needs two sessions and showed in one seed of about 1,500, and it is now among the limits of the promises.

## The marks' table

A key's mark was a row of `kept` under a suffixed driver, with its time plus 2^62 as an expiry. It now has the table `key_marks`.

I first meant to write only the old row until the migration was finished, and only the new one afterwards. But a write that has read the old format can commit after the last step has run, and its mark would be left behind.
So the new table is always written, the old row too while old backends may run, and a read takes the higher. The next release can drop the old rows' half.
The notes of a move that is not yet final still lie in `kept`. Only commands read them, and they expire with their updates.

## The cases

| Case | Change |
|---|---|
| Retries that dropped or changed a key | They now retry with the first headers, through the same faults, and must also be answered `superseded`. One new case sends other headers, and expects another update. |
| Two phones, no folder, no sequence | These are proven limits. They now check that each phone or run shows an update once, and that a held-up update with a sequence is never shown. |
| Beside 0.3.0 or 0.2 | They run beside the last release. The one for a killed app of 0.2 is deleted. |
