# `homing keys use-secret` passes over a paused backend after the balancer has restarted

**Found by** the independent test of upgrades and keys.

**Kind:** living sessions end. **It takes** a fleet with one balancer, its restart, and a backend's pause of 2 s during the first stage.

The promise, M7 and P3: replacing the secret drops no session, and `use-secret` exits with 1 while a node lacks the new one.

Steps: after `new-secret`, one backend is paused and misses the file. The balancer takes the file and restarts. The operator runs `use-secret`, the backend wakes, and the second file goes to the nodes that had the first.

Expected: the command waits, as it does with no restart. Got: it passes, and all four of that backend's sessions end.

Cause: a balancer that starts alone cannot know of a silent worker. `hold_unknown_keys` (crates/homing-fleet/src/balancer/rotation.rs) allows for that by holding the old secret, which stops only `retire-secret`. `Replacement::waits` (replacement.rs) returns before it looks at any hold while `uses_new` is false.

**Fix.** `use-secret` waits until the balancer that it asks has run for 11.5 s. A worker that has been silent for longer can have its phones reset in any case.

**What else was weighed.** The holds on the old secret cannot serve, since a backend that is restarted to take the file leaves one too, and the command would then wait for 200 s.

**Cost.** That wait, and one byte in a balancer's status. A balancer of a895c637 does not send it, and is believed at once.

**Test.** The case of this name.
