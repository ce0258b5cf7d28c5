# `create` on a copy excused receipts that the fleet's store gave for two minutes afterwards

Status: fixed

The independent test of the operator's tools found it, on MinIO and Garage. One backend was tried on a copy, and `create` was run there. The old store then gave five receipts.
The fleet was moved with no last copy, took the new store, and gave all five deliveries a second receipt.

**Cause.** A waiting backend's mark told of the latest step plus two minutes, for the sake of backends that were away. Later steps are numbered above an acceptance only in the store that holds it.

**Fix.** An acceptance reaches no further than the steps that were known. The margin dated from when a backend posted once a minute. Now every step is posted, and announced before a receipt rests on it.
So the mark adds only 1, for the step that is taken beside a post. Steps that are ahead of the clock are 100 apart and not 2, so that the next post is above that, even after repeats of `create`.

**What was set aside.** The margin could have stayed for steps that are ahead of the clock, while no proven backend is heard. A fleet that is stopped, and then goes back to its old store, would still have lost receipts.

**Cost.** While steps are ahead of the store's clock, a backend that was down during a restore can return with a step that nobody had heard of, and the fleet then needs another `create`.
Its number cannot be told from that of a later receipt elsewhere. In return, a restore no longer puts steps ahead of the clock.

**The same mistake elsewhere.** A copy whose service's clock was ahead got an acceptance that reached as far. It is now dated by the earlier of the store's clock and the command's, so only both together can do that.
A command whose clock is behind may have to be run again while the backends wait.

**Tests.** `an_acceptance_of_a_copy_excuses_no_receipt_that_the_fleets_store_gives_afterwards` and `faults/run fast-copy-excuses-later-receipts`.
