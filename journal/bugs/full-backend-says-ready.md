# A backend that refused every new session said that it was ready

Status: fixed

The independent test of the operator's tools found it. A full worker counted as ready.

`/ready` gives 503 and `full` while no worker has room.

A full backend fires `HomingNodeUnready` too.

Test: `a_full_backend_is_not_ready_until_it_has_room`.
