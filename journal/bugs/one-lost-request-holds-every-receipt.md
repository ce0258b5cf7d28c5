# One lost request to a bucket held every receipt of its backend for 30 s

Status: fixed

The independent test of the store's fixes found it. With five phones a second and one read of a step left unanswered, the median receipt took 14.7 s.

**Cause.** [Every answer waits for the watch's rounds](young-copy-gets-receipts.md), which run one at a time. The watch gave a check up only after a stall, and photos that were written meanwhile ruled a stall out.

**Fix.** A round's read, listing or empty write is sent again, beside the first, once it has taken four times as long as the slowest recent one, and at least 0.5 s (`repeats.rs`).
A check that still gets no answer for 4 s is given up if a trial shows the store to be prompt, whether or not photos are written. The same script now has a median of 0.16 s, and no receipt over 1.5 s.

**Cost.** When a store turns slow, a round's requests are sent up to three times, until one of them has been answered. A lost copy of a step still holds its batch for 3 s.

**Tests.** `faults/run one-lost-request-holds-every-receipt` and `a_lost_request_is_soon_repeated_and_those_of_a_slow_store_are_not`.
