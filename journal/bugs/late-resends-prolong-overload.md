# After an overload, repeats recovered nothing and kept fresh pings late for minutes

Status: fixed

The independent test of [the repeats of dropped pings](resent-pings-push-out-others.md) found it. A 20 s surge overflowed a backend whose link to NATS was 70% full.
Then 80 phones sent 8,300 pings again, all published already, and fresh pings were 2.5 s late until 200 s after the surge.

**Cause.** The request named no pings, so each phone sent all that it kept. By the time there was room, those were pings that had come after the last drop.

**Fix.** A session notes which of its pings had come by the relay's latest drop, and the request carries that number. The phone repeats only those below it, and then its latest.
That one keeps the newest ping last, and answers the backend even if the phone holds none of the others. The skipped pings may still wait in the queue, so a later drop draws another request.

**Tests.** `pings_that_came_after_a_drop_do_not_go_again_but_for_the_latest` and `a_ping_that_a_repeat_skips_is_asked_for_if_it_is_dropped_later`.

**Cost.** A session holds 24 more bytes while its phone keeps pings. Each ping takes one more atomic load and one more reading of the clock.

**What is left.** The number is an upper bound. Pings that were in the queue at the last drop, at most 16 MiB for a backend, go again too, as do those published before the drop whose word was not yet due.
An exact list was not built, since it would grow with every ping of every session throughout an outage of NATS.
