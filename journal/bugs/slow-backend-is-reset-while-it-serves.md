# A backend behind a queue of over 3 s is reset as silent while the balancer is passing on its answers

**Found by** the independent test of the core.

**Kind:** living sessions end. **It takes** a round trip of over 3 s inside the fleet for 12 s.

**Promise.** P3, "Slow is not dead": an owner counts as cut off only "while no running balancer reaches it". The fault model does not name slow links, but P11 covers overload.

**Steps.** A backend's link loses nothing, and its delay grows to 3.2 s. Five stock clients keep getting echoes.

**Got.** All five were reset after 14 s, each just after an echo. At 2.4 s none is.

**How often.** Every run. The control is quiet.

**Cause.** A heartbeat counts only if its echo is under `FRESH`, 3 s (crates/homing-fleet/src/node.rs:182), and likewise a probe (balancer/search.rs:259). Later ones are no sign of life at all.

**Elsewhere.** An overloaded worker's own queue can reach 3 s, so this may be why a session once broke under a CPU quota. Not run.

**Fix.** A probe that comes home late vouches for its worker as of the time that it left. That is safe against replays, and cannot put off the verdict on a dead worker.

**Tests.** The case of this name, and `a_worker_whose_answers_are_seconds_late_is_not_silent`, with round trips of up to 8 s.

**Cost.** None. A round trip of over 11 s is still a silence, since no answer can then show that the worker ran within one.
