# `homing check` and `/ready` passed a bucket that refuses CopyObject

Status: fixed

The independent test of the operator's tools found it. The upgrade went through every backend, and then none gave receipts.

**Cause.** The first copy was a backend's first step, and the backend counted as ready just before it. The trial of a bucket tried no copy.

**Fix.** That trial copies its object, and its error names CopyObject. `check`, `import` and a starting backend all run it, the last before it can be ready.

**Cost.** Two more requests in each trial, which run beside the others.

**Test.** `a_bucket_that_refuses_copies_fails_the_trial_of_either_way`.
