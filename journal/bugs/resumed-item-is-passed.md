# A resumed item is passed by the next

`through_any_deaths_of_apps_and_backends`, in the courier's `tests/carry`, plays 30 seeds. With `SEEDS=400`, seed 304 stored an item before an earlier one that it may not pass.

**Cause.** A phone that resumes an item on a new session reset its stream on the silent one. A backend that woke took that for the item's outcome, and stored the one behind it.

**Fix.** The old stream is kept while a later item waits for it there. A later one begins only when at most 16 KiB are unsent, so that costs little.

**Later.** Seed 649 still failed, and I wrongly wrote that no piece was saved in it. It was [the same mistake in a second place](saved-piece-lets-a-later-item-pass.md).
