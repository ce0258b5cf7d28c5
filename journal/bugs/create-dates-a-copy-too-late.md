# `create` could date a restored copy at the present

Status: fixed

The independent test of the operator's tools found it, with a slow link to a Garage bucket. The interval of lost photos seemed empty.

**Cause.** `create` listed the steps after it had accepted the store, and running backends had left new ones by then.

**Fix.** It prints the latest step of the listing that the acceptance is made from, which also saves a listing. If there is no step it says so, since a mistyped path looked like a filled store.

**Test.** `faults/run create-dates-a-copy-too-late`.
