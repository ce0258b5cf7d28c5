# While the photos' stream is away, `homing.photos` says that a program has caught up when hundreds of receipts' events are missing

**Found by** the independent test of dispatch.

**Kind:** wrong answer. **It takes** an ordinary fault.

**Promise.** docs/events.md: "You have caught up when its `after` is `last`", and "Subscribers do not wait for a stream. While it is away, they get a copy of each new event within a second". docs/promises.md: "Every receipt has an event in the ledger, numbered with no gap." The manual gives limits for waiting pings and arrivals, and none for photos.

**Steps.** One backend runs. The stream's server is killed. Sixteen drivers get 3,200 receipts for small items of 4,096 bytes.

**Expected:** a subscriber and `homing.photos` have all 3,200. **Got:** 30 s later both have about 2,700, and `after` is `last`.

**How often.** 5 of 5 on NATS 2.15. The control, where the stream stays, 0 of 3.

**Cause.** Only the relay numbers events, and it neither numbers nor reads any while 16 MiB wait for the stream (crates/homing-dispatch/src/events/photos/relay.rs:125-131). `fetch` gives `cursor.numbered` as `last`, and ignores `cursor.pending` (fetch.rs:68). Ordinary photos' events fill that room after about 22,000, which is 3 s at the target's rate.

**Elsewhere.** With more backends, each new relay numbers a further page or few, but turns grow to 32 s apart. It shows subscribers only the oldest events again.

**Fix.** The relay numbers events whether or not it has room, and `homing.photos` numbers any that wait before it says that a program has caught up. While the stream is late, the relay shows subscribers the events that found no room, a page at a time.

**Cost.** The last request of a catch-up may take a commit.

**Test.** `faults/run fetch-is-caught-up-without-the-latest-photos`.
