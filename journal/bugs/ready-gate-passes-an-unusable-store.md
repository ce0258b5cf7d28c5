# A rolling restart carried an unusable store through the fleet

Status: fixed

The independent test of the operator's tools found it. Each backend's `/ready` gave 200 for its first seconds.

**Cause.** A backend counted as sound until its store had failed for 3 s.

**Fix.** `/ready` waits until the store has been proven once. A fleet that starts from nothing is ready about 2 s later.

**Tests.** See `a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted`.
