# Padded challenges filled slow links, and cost an idle phone 100 MB a day

Status: fixed

The independent test of the fix for paths (e1afccb) found it. A soft move to a link of 64 kbit/s held an echo for 2 s, and a dead or narrow standby was sent 1,200 bytes a second for good. That fix had caused it.

**Cause.** Every challenge to a path on trial was padded, at the pace that was meant for 45 bytes.

**Fix.** The first challenge is padded, and so is one from a further port in a search's first round. The rest are small. Another is padded only after a later small one
has been answered, which shows that the last was lost, and after 32 failures only every 16 s. While the active path answers, small challenges take no data to a path that seems narrow, since that would draw the server there.

**Tests.** `a_soft_move_does_not_fill_a_slow_link_with_padding` and `an_unusable_network_is_seldom_sent_padding_and_is_taken_once_it_mends` in homing-quic.

**Cost.** A lost padded challenge costs one more round trip. A path that was narrow for over half a minute is taken up to 17 s after it mends.

**What that left.** Three padded challenges still queue: the first, its copy and one from a further port. `faults/run padded-challenges-flood-slow-links` shows it. The longest echo is 0.6 s at 64 kbit/s, 1.3 s at 32 and 2.4 s at 16, where release 0.2.0 takes 0.15, 0.2 and 1.3 s.
A standby whose downlink is dead costs 45 B/s up and 95 down, and such a chosen network 205 and 253. A narrow one costs up to 1 kB/s for about its first minute.

**What failed.** Withholding data while the active path was silent, or after one or two lost challenges, broke P8 (seeds 6794, 77 and dense 3751). With no padded challenge from a further port, a move round a dead balancer was a round trip late. With a back-off that doubled from the start, the return to a path that had been narrow for 13 s was late.
Sending a small challenge in place of the padded copy, and padding a further port's only when the old path is overdue, made two kinds of move miss their bounds:
`a_move_onto_a_dead_balancer_finishes_by_another_port` and `a_rebinding_that_loses_the_answer_to_the_test_of_width_costs_no_round_trip` failed. A slow link cannot be told from a dead balancer within those bounds by padded challenges alone.

**Last fix.** A small challenge goes first and is the one that is repeated, and a single padded one follows it. The small answer shows that the balancer works, so no further port is padded ([the seeds](../failing-seeds.md)). The case passes.
