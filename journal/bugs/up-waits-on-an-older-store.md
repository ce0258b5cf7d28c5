# `homing up` waits a minute on an older state of its store, and gives no cause

Status: fixed

The independent test of the operator's tools found it. The backends rightly refused the store, and `homing up` said only that one "never became ready".

**Cause and fix.** It did not compare the store with what its backends remember, as `homing check` does. It now does so before it starts a node.

**Test.** `up_takes_no_new_store_and_no_copy_where_its_backends_have_used_one`.
