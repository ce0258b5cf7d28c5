# Running backends made `cp -a` fail during a restore

Status: fixed

The independent test of the operator's tools found it. The backends made `v1/incoming` and `v1/checks` in the half-made copy, and `cp` then skipped both.

**Cause.** A backend tested a folder and left its mark there before it asked whether the folder was a copy.

**Fix.** A backend writes nothing into a folder that may be a copy and lacks a step. It leaves its mark only after `create`, so wrong clocks can need a second `create`.

Test: `a_copy_whose_label_fits_is_not_used_or_written_to_until_it_is_accepted`.
