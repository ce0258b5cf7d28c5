# A round that the phone forgave hid its backend's waking

**Found by** the kept scenario `waking-lost-in-a-fade.toml`, once a change to the fleet had moved its random draws.

**How it showed.** A backend could be reached for 1.8 s between two silences. The phone's path lost half of its packets, among them all four of that backend's answers. The phone closed a living session, against P3.

**Cause.** A count of doubts forgives one round in which it hears nothing, since a balancer may have caused that. It did so on a path that was plainly losing packets too.

**Fix.** A count forgives no round if a port that had drawn doubts has drawn none in a round in which other ports did. P2's time is promised only with no loss.

**Tests.** That scenario, unchanged, and `a_path_that_has_lost_doubts_is_forgiven_no_round`.

**Cost.** On a lossy path with no resets, a dead session's close starts its 12 s again after one wholly silent round, where it took two.

**What is left.** A path that loses only the backend's answers still [hides a waking](../liveness.md#what-no-rule-can-do).
