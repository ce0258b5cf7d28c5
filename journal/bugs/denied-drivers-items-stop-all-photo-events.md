# When NATS denies one driver's photo subject, that driver's waiting events come to stop every other driver's

**Found by** the independent test of dispatch.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** docs/events.md: "NATS denies a subject. Its events wait until you grant the right, and other drivers' go on."

**Steps.** Two backends run, and `homing.photo.ann` is denied. Ann gets receipts for 9,000 small items of 4,096 bytes. Bob then gets one.

**Expected:** Bob's event at once. **Got:** none in 45 s, which is longer than any relay's turn.

**How often.** 5 of 5 on NATS 2.15. The control, with 300 items, 0 of 3. With 3,000 items, Bob's event came (1 of 1).

**Cause.** The relay reads nothing while its 16 MiB are full (crates/homing-dispatch/src/events/photos/relay.rs:125-127). Unlike pings and arrivals, photos' events have no share for each driver. A new relay reads one page of 8,192 from the first unpublished event, so beyond that many, every relay fills with Ann's alone.

**Elsewhere.** One event over its stream's `max_msg_size` blocks its driver's line for good (events/queue.rs:361), with the same end. So should a full subject under `discard_new_per_subject`. Neither was run.

**Fix.** A driver gets a share of the relay's room, and the last quarter is kept for drivers who have nothing queued. The relay reads on past a driver who is full, notes the place, and returns there when that line has emptied. Reading on counts as progress, or each relay would be replaced before it reached the others' events.

**Many drivers.** Over 600 who were all stuck still filled that last quarter with their first events. So when the queue is seven eighths full, the relay gives up each line whose first event was denied or called too large.
Those drivers rest for 10 s, and are then read again in turn, after all who were never stuck.
A stream that refuses a driver's subject under `discard_new_per_subject` had the same end, which a later run confirmed, so such a line is given up too. JetStream has one code for that and for a full stream, so its words are matched.

**Cost.** A backlog can be read twice, or every 10 s while the queue is that crowded.

**Tests.** `faults/run denied-drivers-items-stop-all-photo-events many-denied-drivers-stop-all-photo-events full-subjects-stop-all-photo-events`.
