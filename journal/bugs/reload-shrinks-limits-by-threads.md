# SIGHUP divided a backend's limits by threads that did not run

Status: fixed

The independent test of the operator's tools found it. The new file's `backend.threads` was used, though it takes a restart.

A reload puts back every key that is fixed at the start, before anything reads the settings.

It costs nothing that can be measured.

Test: `a_reload_shares_the_limits_among_the_workers_that_run`.
