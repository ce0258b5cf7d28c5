# A second reading of the silence cases

When [balancers began to time a silence](timing-a-silence.md), several tests in `crates/homing-quic/src/tests` and two promises were rewritten.
Someone who wrote none of them compared each with its old form.

## Tests

| Test | Verdict |
|---|---|
| Four tests of a close, which now turn doubts on | As strict. Their limits are the same, and only a balancer's word may close a session now. |
| `a_second_sessions_answers_and_plain_doubts_end_nothing` and `a_dead_session_that_no_balancer_doubts_ends_at_its_idle_timeout` | As strict for the new rule. The first asks for delivery within a second of the waking, and the second for the exact reason. |
| `a_session_with_no_id_stays_open_while_it_has_a_path_though_another_works` | Stricter, since it asks for delivery too. |
| `a_path_that_loses_only_the_answers_of_a_waking_ends_no_session` | Stricter. It has both old variants and a third. |
| `no_lossy_path_hides_a_waking` | Stricter, since it was an expected failure. But one seed is too few: 10 of that scenario's first 600 failed. `long-doubts-end-a-session-in-a-fade` now plays 40. |
| `balancers_that_miss_a_backend_in_silence_end_no_session` | **Looser, and tightened.** Its limit for up to 9 ports had grown from 14 s to 30 s, and is 14 s again. For 15 and 24 ports it now asks for 60 s with no close, and delivery within a second of the fault's end. It is still weaker than the old test, which found a way during the fault. |
| `a_waking_that_a_phone_has_missed_without_coverage_still_counts` | **Looser, and that hid a bug.** It draws no long doubt, so nothing tested that lost coverage starts the count again, and it did not. A phone that came back to a cut-off balancer closed after three rounds. `lost_coverage_between_long_doubts_starts_their_count_again` has the old timeline with a living backend. |

## Promises

- P9's new sentence, on the port that got the last ID, is a proven limit: an ID may not serve a second port.
- The fault model's new sentence, on balancers that are all cut off, is a proven limit too. But "every balancer that answers a phone" would also excuse a close when a lossy path hides a sound balancer, and P3 covers that. The phone now waits on such a path, and the sentence says so.
- P2 and P3 have the same words as before. P2's 15 s do not hold for a new app behind balancers of cf46680e that have no quorum, so balancers are upgraded first.

## On real processes

| Case | cf46680e | Now |
|---|---|---|
| aioquic's port or address changes after each of its first six datagrams | 5 of 12 are not served | All are served |
| The same with ngtcp2 | 1 of 12 is not served | All are served |
| The new address never answers | Some get nothing | None gets over three times its bytes, at any instant |
| Datagrams of 1,472 bytes go by a bridge, where the MTU is 1,500 | No handshake | 200 KB are echoed |

The third case counts bytes, which checks P6. It does not read the frames, so it does not check P7.

## A late close that is still open

On a loaded machine, `refused-phone-never-gives-up-a-silent-owner` failed in 2 of 21 runs, each time for one phone of 40. With cf46680e it failed in none of 28. It also failed once before losses were counted.
The first guess was that all of a phone's first ports lead to the three hung balancers. But on a quieter machine, 1,920 phones in that set-up all closed within 14 s, and 960 of cf46680e within 18 s.
Pausing each phone once for 2 s brought it back: 6 of 130 had no error after 36 s, and so had 6 of 130 of cf46680e. So the likely cause is a phone that the machine starves, which both releases share.
A capture showed two ways. Some phones went on hearing doubts and were only late. Others let their last doubt grow two rounds old, and then never went back to the port that had drawn it. It [now goes back however late](one-planner.md#a-stalled-phone-and-a-lost-owner).
