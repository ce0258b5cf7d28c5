# A worker under a CPU quota collapses in a rush of photos

Status: fixed

The overload benchmark showed it on real processes. A worker with a quota of 0.05 cores stored 48 photos a second when it was offered 75, and 7 when it was offered 300. Some bystanders' moves never finished.

**Cause.** Such a worker empties its socket between pauses, so it did not count as strained, and credit saw no queue. The limit doubled each second, to 3.6 MB and over 350 uploads at once. Datagrams then waited for up to 460 ms, and were dropped in their thousands. Balancers [had a rule for this](../a-governor-for-balancers.md#a-quota-again), and workers did not.
The proof that a worker is behind also counted only its 5 ms of work in each cycle, and the first 15 ms of each pause. In a storm of moves it came after half a second, when the queue was too old to answer.

**Fix.** The quota's detector is now a part of the pace that both share. A worker's credit takes a seventh of each pause's wait for a queue. A pause counts as work if it keeps the quota's rhythm and the thread has not rested since the last. A quota that is known stays known through pauses of several cycles, which follow an overdraft. A first version of that took any stall that was roughly in step for one, which doubled the stalls that a heavily robbed machine takes for a quota's: 10.6% against 4.8%, by a model of random stalls for half of the time. It is now 5.1%.

| Real, 300 photos a second, one run each on a busy machine with no LTO | Stored a second | Bystanders' p99, ms |
|---|--:|--:|
| Before | 7, 12, 8 | Never, 1,764, never |
| A quarter of the wait | 18 | 279 |
| A sixth | 34 | 211 |
| A ninth | 34 | 316 |

On the virtual clock, moves at four times the capacity went from 344 to 392 a second, and false alarms from 426 to 7.

**Cost.** A worker whose quota pauses it for over 80 ms in each cycle is busy, so its uploads take turns. At its capacity, two virtual seeds stored 20.5 and 19.2 photos a second with a sixth, against 20.9 and 19.9.

**Tests.** `uploads_need_credit_on_a_worker_that_spends_its_quota_and_not_on_one_that_stalls` and `a_small_quota_does_not_put_off_the_proof`.
