# IDs of a backend's other incarnations keep the balancers from proving its death

Status: open

**Found by** a model's test of the fleet.

**Promise.** A dead process is reported within a round trip and 1 s of the phone's next packet (P2), with or without a quorum.

**How it showed.** An onlooker replayed an ID of each of a backend's 36 earlier runs, to balancers that had restarted since. When that backend was killed, its phones waited 11.5 s.
It also needs no attacker. With no quorum, a worker takes a new incarnation every 8.5 s. After 100 s of that, 6 phones of 12 waited up to 3.8 s. After six minutes, on cf46680e, none was reset while they kept sending.

**Cause.** Each incarnation that a balancer does not know calls `begin_again` (homing-fleet's `balancer/members.rs`), which forgets the closed port for all of that worker's phones. A member keeps 32 incarnations, so 33 in turn are new for ever.

**What to try.** No fix has been made. Keep the closed port, and prove only the incarnations that were known before it. Evict none that is being judged.

**Test.** `replayed-ids-withhold-a-dead-backends-resets`, an expected failure. A stall of the onlooker lets the proof through, so it kills the backend up to 20 times.
The form with no quorum has no case, since it takes two minutes and one stall can hide it.
