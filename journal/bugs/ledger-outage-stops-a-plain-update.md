# An outage of the ledger stops a plain update that never had a key

**Found by** the independent test of [the fix for replaced routes](replaced-routes-retry-has-no-trace.md).

**Kind:** a stall, which is new since 0.3.0. **It takes** an outage of the ledger, which [should stop no update](../../docs/promises.md).

**Steps and result.** The sender `routes` gives updates 10 and 20 a key, and Ann reads them. The ledger is cut off. A new plain update 15 is then `unknown` at every try.
That was so from the same sender, and also from any other whose name's hash ends in the same byte, as one in 256 does.

**Cause.** With no ledger, a backend refuses each update within its sender's range of keyed sequences, since it may be a replaced route's retry. Senders shared 256 such ranges.

**Fix.** A range names its sender, and applies to the whole group only once two senders there have used keys for that driver.
Within it, only a sequence that has had a key is in doubt. The ledger lists those for each driver, a mailbox's reading gives the highest 32, and the backend adds each that passes through it.

**What is left.** In an outage, a plain update still waits if it lies below 32 or more of that driver's sequences with keys, and above its sender's lowest.
To tell it from a retry, a backend would have to hold every such sequence of the last week, for every driver. Nothing bounds their number: a route a minute is 80 kB for a driver, where a session is promised 4 kB.
A filter of fixed size fills up in the same way. So some updates must either wait or go unchecked.

**Why the cause is not undone.** Going unchecked is what 0.3.0 did. It shows a replaced route after its replacement, which sends the driver the wrong way. A wait ends with the outage, and the dispatcher can end it sooner with a higher sequence.

**Cost.** One more row for each update with a key, for a week, and up to 256 bytes for each driver who has such updates.
A trace that another backend left after the last reading used to be covered if it fell within the range. Now only the keeper's memory of keys covers it, as it always did above the range.

**Tests.** `ledger-outage-stops-another-senders-update`, `ledger-outage-stops-an-update-between-keys`, `ledger-outage-stops-an-update-between-earlier-keys`, the ledger's `a_key_keeps_its_highest_sequence`
and `a_mailbox_lists_the_highest_keyed_sequences_in_whatever_order_they_come`. The expected failure `ledger-outage-stops-an-update-below-many-keys` shows the rest.

**An independent reading** finds the other sender's case as strict as before: with 42 routes, update 15 lies below the list, so only the senders' ranges can let it go.
What is left rests on a bound of memory, and is no proof that 32 is the most. Random routes with killed apps, pauses and outages of the ledger kept their order, also beside a backend of 0.3.0 on a ledger that it had made.
