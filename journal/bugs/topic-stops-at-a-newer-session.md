# A topic's update stops at a newer session on another backend

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** An update goes on to a driver's next session when the newest is silent, and `backed-up` means that nothing was sent.

**How it showed.** A driver's second phone connected to another backend, and was switched off. No retry of a topic's update reached the living phone in 40 s, though one by name did.
When the newer session's backend died before it had reported, the answer named the driver as `backed-up`, although the app showed that update. That answer was not `whole`.

**Cause.** A backend that knows of a newer session elsewhere sends nothing, and reports `backed-up` (`Agent::spread` in homing-dispatch's `agent/topics.rs`). Nothing hands the update back to it, and its report stands when the other backend gives none.

**What to try.** No fix has been made. Pass a topic's update on as one by name is, and report `unknown` while the newer session's backend is unheard.

**Test.** `topic-never-reaches-a-phone-behind-a-newer-session` and `topic-says-backed-up-of-an-update-that-is-shown`, both expected failures. Under constant stalls each passed in about one run of twenty, so each has four tries.
