# `homing up` made a new store where its volume was not mounted

Status: fixed

The independent test of the store found it. A delivery got a second receipt.

**Cause.** Every run called `photos create`, which also excuses whatever the backends remember.

**Fix.** It creates a store only while no backend's state directory has a note of one. Otherwise it connects, and its error names `homing photos
create`.

**Tests.** See `up_takes_no_new_store_and_no_copy_where_its_backends_have_used_one`.
