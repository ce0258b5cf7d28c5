# With no NATS, a slow ledger holds sessions that a dead one does not

**Found by** the independent record of the fleet.

**Kind:** regression, with no loss and no false answer. **It takes** an ordinary fault, in a fleet with no `[dispatch]`.

The promise, in docs/promises.md: the ledger may be slow or down, and its outage "stops no session, update or ping".

Steps: delay each of the ledger's answers by 2.3 s, for all backends alike, while 30 phones ping.

Expected: no wait. Got: pings waited 1.4 to 5.9 s, in 6 runs of 6. At 2.5 s they waited 12 s, in some runs only. In the control the ledger is silent, and no ping waits.
The backends' own timing decides when it shows, so the case has two tries.

Cause, by the code: a renewal waits behind one other request on the one connection, and so often passes its 3 s (`RENEWAL_LIMIT`). Some backend's renewal still succeeds now and then, and it "reads the ledger" for 5 s. Each that has had no word for 8 s then holds.

**Fix.** The balancers are told only of reads that came promptly after the one before. Only those make a lease lapse, so while there are none, `revoked` waits for every backend of the roll. A slow ledger therefore counts as an outage. Taking late renewals as word would not do, since two of 4.6 s outlast a term.

**Tests.** The case of this name.

**Cost.** A backend whose lease had already lapsed, and that loses NATS while the ledger is slow, serves on. So a revocation is then [`unknown`](slow-ledger-lets-a-lapsed-backend-serve.md).
