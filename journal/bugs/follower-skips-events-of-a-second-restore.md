# A follower skips events if a later backup is restored after an earlier one

**Found by** the independent test of the store's procedures.

**How it showed.** A ledger was restored and recovered, and a follower that had been behind caught up. A later backup then turned up, and was restored and recovered. It had a small item's event, under a number that the follower had passed. The follower never got it, and no answer said `trimmed`.

**It breaks** E5: "continues from the last event that both epochs share".

**Cause.** `last_in_common` takes any event whose epoch is no higher than the follower's for a shared one. The second restore's ledger never had the follower's epoch.

**Fix.** `recover` records the epochs that it passes over. A follower that names one of them gets every event that is kept, or `trimmed`, since nothing shows how far back the other backup went. A field in the follower's place would have saved those repeats, but programs may keep only its three numbers.

**Test.** The case `follower-skips-events-of-a-second-restore`. In its control, only the later backup is restored.
