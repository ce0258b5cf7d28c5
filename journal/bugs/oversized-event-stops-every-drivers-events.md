# One item whose event is over its stream's `max_msg_size` stops its driver's photo events, and in the end everyone's

**Found by** the independent test of stress and hostile input.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/events.md: `homing check` compares each named stream with the settings that it must have. Those name no limit on a message's size. Where one driver's events cannot go, "other drivers' go on".

**Steps.** The photos' stream has a `max_msg_size` of 4,096, which a photo's event fits with ease. Ann sends one small item of 4,096 bytes, whose event holds it in base64. She then sends 9,000 that fit, and Bob sends one. All get receipts.

**Expected:** at least Bob's event is saved. **Got:** after 45 s the stream has none of the 9,002. `check` exits with 0. The log says only "events are waiting", with no driver and no cause.

With just one later item, that one is held too, and Bob's goes on (2 of 2).

**How often.** 3 of 3, on NATS 2.9.10. The control, whose first item fits, 0 of 3.

**Cause.** `refuse` (crates/homing-dispatch/src/events/queue.rs:361) leaves the event first in its driver's line. The stream's answer becomes `TooLarge` (streams.rs:88), so its words never reach the log. The relay then fills with that line, as in `dispatch/denied_drivers_items_stop_all_photo_events`. events/check.rs never reads `max_msg_size`.

**Elsewhere.** An event that is over an account's `max_payload` takes the same way (queue.rs:233).

**Fix.** [Each driver has a share](denied-drivers-items-stop-all-photo-events.md). The check fails a stream that cannot take its kinds' largest event, and the log names the driver, the size and the remedy.

**Cost.** None.

**Test.** `faults/run oversized-event-stops-every-drivers-events`.
