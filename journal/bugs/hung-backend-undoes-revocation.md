# A backend that had been held dead obeyed the requests that it had swallowed

Status: fixed

The independent check of clients' records found it. After a hang of 13 s, over half of the revoked drivers got receipts again, and
reinstated ones were refused. The cause and the fix are those of [the stale lift](stale-lift.md). Such a backend also stamps nothing
until it has caught up.

Test: `a_lift_that_waited_in_a_hung_backend_does_not_undo_a_later_revocation`.
