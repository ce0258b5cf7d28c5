# One empty answer about pings or photos made a new backend forget them

Status: fixed

The independent test of dispatch's fixes found it, after [the fix for repeated pings](away-photo-stream-repeats-every-ping.md). A stream that was away got none of five pings. It was shown only with a mock in JetStream's place, since a real new leader answers so for under a millisecond.

**Cause.** When a listing gave only a stream's name, the backend asked whether it keeps pings and photos, and believed one answer. A new leader answers before it has read its log, and so leaves streams out.

**Fix.** After a listing, a kind is spared only if two answers, 1 s apart, both say so. One answer still does before the first listing, because the copies stay then.

**Tests.** `a_new_leaders_empty_answer_spares_no_kind_that_has_a_stream`.

**Cost.** While a stream is known only by its name and some kind seems spared, each listing takes two more questions, and takes effect at least 1 s later. If the second answer is lost, that kind waits and is repeated.
