# A running fleet accepted an old copy of its store for good

Status: fixed

The independent test of the store found it. Three of three deliveries got a second receipt, and nothing was logged.

**Cause.** A look asked only for a mark that every recent copy has, and a witness from a backend that had not looked yet overrode a missing step.

**Fix.** Every answer follows a step that only the right store allows. A missing step stops every backend that hears of it, and is logged with its
time. [The proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost.

**Tests.** See `a_store_that_goes_back_by_one_photo_gives_no_answer_until_an_operator_accepts_it`,
`a_store_that_goes_back_by_one_receipt_stops_the_whole_fleet` and `a_restored_store_stops_the_fleet_until_it_is_accepted_and_the_loss_is_dated`.
