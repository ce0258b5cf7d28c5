# A verdict on a renewal broke its session if it came in two packets

**Found by** reading the code, for [another fix](colleagues-jwt-passes-with-no-coverage.md). It was not shown on real processes, and was never released.

**Cause.** The kind *token judged* was missing from those that are held until they are whole, so the phone read half of one as malformed.

**Fix.** It is held whole.

**Test.** `messages_come_out_whole_wherever_the_stream_is_cut` now sends that kind.

**Cost.** None.
