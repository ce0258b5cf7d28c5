# Once 8,000 small items wait for their events, a ledger behind a link of 100 Mbit/s never publishes another photo's event

**Found by** the independent test of the ledger.

**Kind:** crash or hang. **It takes** several faults.

The promises, in docs/events.md: "NATS or a stream is away, or the stream is full. Events wait", and an event "is published again, through any election, cut or restart". In docs/promises.md, a slow ledger needs "no operator's help", and by P11 "the trouble ends when its cause does".

Steps: PostgreSQL answers over a link of 100 Mbit/s. NATS is stopped, 16 drivers get receipts for 8,192 small items of 4,000 bytes, and NATS starts again.

Expected: the stream has all the events within seconds. Got: none after 60 s, while 25 requests to the ledger failed. Nothing ever shrinks the request, so all later events wait behind these.

It showed in 4 of 4 runs. The control sends the same items over the same link with NATS running, and had every event in all 4.

Cause: crates/homing-dispatch/src/events/photos/relay.rs:127 always asks for 8,192 events, whatever their size. Each brings its body and headers in hex, so this page is 68 MB. crates/homing-ledger/src/database/postgres/mod.rs:28 allows the whole answer 4.5 s, even while it flows, and then drops the connection. The relay asks for the same page again, and so does each successor. Receipts and leases share that connection.

By calculation, a page with full headers needs about 150 Mbit/s, or 300 if they are all escaped. The page also ignores the queue's room of 16 MiB.

**Fix.** The ledger ends a page at 2 MiB, or for `homing.photos` at NATS's `max_payload`. After a failure the relay asks for an eighth as many events.

**Cost.** A running sum in each reading of events.

**Test.** `faults/run backlog-of-events-never-fits-one-request`.
