# `homing up` said that it served from a copy of its folder, and gave no receipts

Status: fixed

The independent test of the operator's tools found it. The backends rightly refused the copied store, and were ready because none was proven.
`up` now refuses a copy as `check` does, and names `homing photos create`.

**Test.** `up_takes_no_new_store_and_no_copy_where_its_backends_have_used_one`.
