# An outage of the ledger stops a plain update that never had a key

**Found by** the independent test of [the fix for replaced routes](replaced-routes-retry-has-no-trace.md).

**Kind:** a stall, which is new since 0.3.0. **It takes** an outage of the ledger, which [should stop no update](../../docs/promises.md).

**Steps and result.** The sender `routes` gives updates 10 and 20 a key, and Ann reads them. The ledger is cut off. A new plain update 15 is then `unknown` at every try.
That was so from the same sender, and also from any other whose name's hash ends in the same byte, as one in 256 does.

**Cause.** With no ledger, a backend refuses each update within its sender's range of keyed sequences, since it may be a replaced route's retry. Senders shared 256 such ranges.

**Fix.** A range names its sender, and applies to the whole group only once two senders there have used keys for that driver.

**Still open** for the same sender, and in such a group. Sending the update would bring back the showing of a replaced route, which is worse than a wait.
This is a choice of cost: a backend that loaded all of a driver's traces at its arrival could tell the two apart.

**Tests.** `faults/run ledger-outage-stops-another-senders-update`, and the ledger's `a_key_keeps_its_highest_sequence`. The expected failure `ledger-outage-stops-an-update-between-keys` shows the rest.
