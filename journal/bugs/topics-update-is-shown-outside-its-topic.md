# A topic's update is shown by an app whose token does not name the topic

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** A topic is the connected drivers whose tokens name it.

**How it showed.** An app with a token for `north` was killed, and started again on the same backend with one for `south`. It showed an update for `north`. That lasts as long as the dead session does, which is 180 s.

**Cause.** `Courier::members` names each driver of whom any session has the topic. `Agent::spread` in homing-dispatch's `agent/topics.rs` then delivers by name, and so to the newest session.

**Fix.** The update carries its topic to each try, and `Courier::recipient` chooses only among the sessions whose tokens name it.

**Cost.** A second look at each member's topics. The dead session makes its driver `unknown` until it ends.

**Test.** `topics-update-is-shown-outside-its-topic`.
