# `photos create` on a wrong clock vouched for later copies, or for nothing

Status: fixed

The independent test of the operator's tools found it. With a clock an hour ahead, a delivery got a second receipt.

**Cause.** The operator's clock was compared with the backends'. Old marks and steps were also swept by one backend's clock, so one that was a week
ahead removed everyone's.

**Fix.** The store's clock dates an acceptance and ages what is swept. Later steps are numbered above every acceptance, and one that appears while
backends wait needs no clock.

**Later.** An acceptance is dated by [the earlier of the two clocks](acceptance-excuses-later-receipts.md), since the store's can be ahead too.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again` and
`what_dead_backends_left_is_aged_by_the_stores_clock_and_steps_outlast_marks`.
