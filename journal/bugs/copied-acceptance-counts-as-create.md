# An acceptance that arrived with a copy was taken for the operator's

Status: fixed

The independent test of the fix for restores found it. If a new bucket got its label first, running backends then saw the original's acceptance
appear. They excused every step, and gave receipts before the photos came.

An acceptance counts as having appeared only if [`create` answered the backend's own mark](checks-last-accepts-itself.md), which no copy brings.

It costs nothing that can be measured.

Test: `an_acceptance_that_arrives_with_a_copy_is_not_the_operators`.
