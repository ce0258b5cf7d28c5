# A session on a short path crawled for half a minute after a full worker had drained

Status: fixed

The search for why `more_uploads_than_a_worker_can_hold_all_reach_a_service_that_pauses` failed once in CI found it. On a busy machine, one of that test's four sessions sometimes sent 40 kB a second
over an idle path with a round trip of 0.4 ms. Its uploads then took up to 28 s to end, where they usually take one. No byte was lost.

**Cause.** A full worker refuses packets and a busy one answers late, so the client cuts its rate, and grows it at a twentieth of the pace until the waste is forgotten. The search speeds up with each round that finds no queue.
But a sample counted for no more time than its own round trip. With a packet every 35 ms and a round trip of 0.4 ms, the rounds were counted a hundred times too slowly, so the search never sped up.

**Fix.** For the search, a sample counts for up to one packet's time at the present rate (`homing-quic/src/recovery/congestion/model.rs`). Nothing changes while a sender has a packet or more in each round trip.

**Cost.** A sender that a policer holds below a packet a round trip probes for more a little sooner.

**Test.** `a_short_path_regains_its_rate_soon_after_a_spell_of_loss_and_delay` in `tests.rs` beside it. The way back to 1 MB a second took 21.5 s on its clock, and now takes 2.5 s.

**CI's failure had another cause, in the test.** It waited for the worker to hold more than its budget of 8,192 KiB. Windows narrow at three quarters of that, which may stop every upload short of it.
That happened in 2 of about 750 runs, at 7,916 and 8,060 KiB. The test now also goes on when the worker is past three quarters and no client sends any more. Its workload, limits and checks are the same.
