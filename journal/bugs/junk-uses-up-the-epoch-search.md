# After every disk is lost, made-up IDs use up the search for the epoch

Status: fixed

The manual listed it as a limit, though it breaks a promise. Old sessions then get no reset, against P2.

**Cause.** Each balancer tries only 16 IDs that it cannot open, and none if the range holds over 2^32 workers
(`homing-fleet/src/balancer/lost_epoch.rs`). A false find would drop every live key, so the tries are rationed.

**Fix.** A find only routes packets, and [names no worker by itself](junk-gives-phantoms-a-vote.md). The fleet takes its epoch if the ID also names a running worker, which junk does once in 2^43 searches with 2,000 workers.
It also does if so few searches were made that junk passes once in 10^8 starts. An ID whose worker is gone needs no change of epoch, since the balancer resets it under the keys that it found.
The keys are derived once and kept, so a search is 585 decryptions, and a balancer allows 1,000 a second at any width of range.

**Test.** `junk_uses_up_no_search`, and `faults/run junk-uses-up-the-epoch-search`.

**Cost.** For its first 200 s, a balancer that gets junk holds 4,096 keys for each secret and spends time on it. Junk above the ration still delays a find, though it cannot end the search.
