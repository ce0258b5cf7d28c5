# A topic's update stops at a newer session on another backend

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** An update goes on to a driver's next session when the newest is silent, and `backed-up` means that nothing was sent.

**How it showed.** A driver's second phone connected to another backend, and was switched off. No retry of a topic's update reached the living phone in 40 s, though one by name did.
When the newer session's backend died before it had reported, the answer named the driver as `backed-up`, although the app showed that update. That answer was not `whole`.

**Cause.** A backend that knows of a newer session elsewhere sends nothing, and reports `backed-up` (`Agent::spread` in homing-dispatch's `agent/topics.rs`). Nothing hands the update back to it, and its report stands when the other backend gives none.

**Fix.** Every backend sends the update to its own members, whatever sessions they have elsewhere. If it knows of a newer one, it waits only until its own is silent, so a dead session does not hold the answer for 5 s.
An answer that is not `whole` says `unknown` in place of `backed-up`.

**Rejected.** To pass the update on as one by name is would need the topic in messages between backends, and would still miss an older phone when the newer one is outside the topic.

**Cost.** Two living phones of one name both show the update, if they are on different backends. One phone with two sessions gets it twice, and shows it once. A session that has just died delays the answer by 1.5 s.

**Test.** `topic-never-reaches-a-phone-behind-a-newer-session` and `topic-says-backed-up-of-an-update-that-is-shown`. The seeded runs in homing-dispatch now judge `backed-up` in answers that are not whole too.
