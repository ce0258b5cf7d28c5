# One cut link stops key rotation for the whole fleet

**Found by** the independent test of the fleet.

**How it showed.** 225 s after one balancer lost its link to one backend, `rotate` and `retire-secret` still blamed sessions that did not exist.

**Cause.** The balancer kept the worker's last report for 200 s after any sign of life, and every relayed probe was one.

**Fix.** A relayed worker's report ages from when this balancer last heard or reached the worker itself. The relay hears the later reports, and keeps the keys that those name. The member stays for as long as it is relayed.

**Tests.** The case of this name, and `a_relayed_workers_old_report_holds_no_key_for_good` in the fleet's `tests/fleet/members.rs`.

**Cost.** None.
