# A test of XDP failed now and then on a loaded machine

Status: fixed

A full run of CI found it. `where_it_cannot_run_the_error_says_why` got some other error than the one that it expected.

**Cause.** The test starts a balancer several times on one port. Other tests in its process run scripts, and a child holds a copy of every socket until it has started its program.
With a script running in a loop beside it, 47 of 300 starts failed with "Address already in use". The balancer is right to refuse a port that is held.

**Fix.** The tests start a balancer only while no script runs. The same loop then failed no start in 900. No assertion changed, and the product did not.
