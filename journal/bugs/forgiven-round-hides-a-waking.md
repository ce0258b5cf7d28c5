# A round that the phone forgave hid its backend's waking

**Found by** the kept scenario `waking-lost-in-a-fade.toml`, once a change to the fleet had moved its random draws.

**How it showed.** A backend could be reached for 1.8 s between two silences. The phone's path lost half of its packets, among them all four of that backend's answers. The phone closed a living session, against P3.

**Cause.** A count of doubts forgives one round in which it hears nothing, since a balancer may have caused that. It did so on a path that was plainly losing packets too.

**Fix.** The phone tallies the checks on ports that drew a doubt last time. A round in which most of them draw none is not evidence, and a count in which over a quarter draw none begins again, unless a second session shows that the path is sound. P2's time is promised only with no loss.

**What was tried.** These are the seeds from 1 to 400 of that scenario that broke P3.

| Rule | Seeds |
|---|---|
| As it was | 24 |
| Forgive no round once the session's own port has lost a check | Not swept, since the scenario's own seed still failed. That port sends so much that some doubt nearly always comes. |
| A round in which most checks are lost is missed | 21. The scenario's own seed passed, so that alone would have passed for a fix. |
| That, and the quarter over the whole count | 0, but a dead session outlived P2 where balancers' doubts came and went on a sound path |
| The same, unless the second session answers promptly | 8 or 9 of 1,000. A session that is uploading gets some prompt answer on any path. |
| The same, unless the second session loses under a tenth of its packets | 1 of 1,000. This is the rule. |

**Tests.** That scenario, unchanged, eight more of its seeds in `a_path_that_is_seen_to_lose_checks_hides_no_waking`, and `a_round_in_which_most_checks_are_lost_is_no_evidence`.

**Cost.** While a path loses over about 15% each way, doubts seldom close a dead session. A reset still does, and the phone has dialled a second session long before.

**What is left.** A path that loses only the backend's answers still [hides a waking](../liveness.md#what-no-rule-can-do). Seed 465 still ends a session, was not traced, and is the expected failure `no_lossy_path_hides_a_waking`.

**Independent reading.** adc6c57d turned a test's losses from the session's own port to the others, and the first form then ended a living session. So a count now forgives no round on a path that has lost a check before, unless the second session shows that it is sound.
`a_path_that_has_lost_doubts_is_forgiven_no_round` shows that. With it, 4,000 dense seeds from 4151001000 and 176 of the scenario broke no promise, and seed 465 still fails.
By the code, a phone with no second session now begins its count again if two balancers fail in turn during it.

**An independent reading** of that change found the test as strict as before. Only its mark as an expected failure went.
