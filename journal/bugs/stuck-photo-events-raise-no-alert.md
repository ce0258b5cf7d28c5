# In a fleet of two or more backends, `HomingEventsWait` never fires for photos' events

**Found by** the independent test of the operator's tools.

**Kind:** a missed page. **It takes** an ordinary fault.

Promise: `homing_dispatch_event_wait_seconds` is "How long the oldest event has waited for NATS or its stream", and deploy/alerts.yml pages above 60.

Steps: two backends, a real Prometheus with deploy/alerts.yml, and a stream for photos that is full. One photo gets its receipt. It takes 110 s, and needs `prometheus`.

Expected: the alert after 60 s, as with one backend. Got: none after 100 s, and the gauge never passed 33. A stream that also takes pings would be noticed by those.

It showed in 3 of 3 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: backends replace a relay that makes no progress, at least every 32 s (crates/homing-dispatch/src/events/photos/mark.rs:16-17). Each then withdraws its events (relay.rs:38), and the gauge counts from when the next one queued them (events/mod.rs:248).

**Fix.** Each backend times how long it has seen a part's `published` stand still with events waiting, whoever relays.

**Cost.** Every backend then raises the alert.

**Test.** `faults/run stuck-photo-events-raise-no-alert`.
