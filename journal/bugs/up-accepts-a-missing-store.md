# `homing up` accepted a missing store that `homing check` refused

Status: fixed

The independent test of the operator's tools found it. A delivery got a second receipt.

**Cause.** It is the same fault as [the unmounted store](up-creates-an-unmounted-store.md).

**Fix.** The same.

**Tests.** See `up_takes_no_new_store_and_no_copy_where_its_backends_have_used_one`.
