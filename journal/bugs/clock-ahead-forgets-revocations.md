# A backend that started with its clock ahead forgot revocations for good

Status: fixed

The independent test of the core found it. A backend restarted with its clock two hours ahead, which was put right 5 s later.
It then gave receipts to 17 of 20 revoked drivers, and a repeat of each request still got `revoked`.

**Cause.** The courier dropped the revocations whose time had passed by the wall clock, whenever its table was about to grow.
Dispatch keeps its own list and passes on only news, so nothing gave them back.

**Fix.** Only a lift removes a revocation from the courier.

**Test.** `only_a_lift_ends_a_revocation_however_long_ago_its_time_seems`.

**Cost.** The courier keeps an entry for each driver who is revoked and not lifted, as dispatch always has.
