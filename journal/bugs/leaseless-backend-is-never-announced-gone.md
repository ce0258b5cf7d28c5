# A backend with no lease was never announced gone

**Found by** the independent test of dispatch.

**How it showed.** A backend started and died in an outage of the ledger, and its drivers never counted as departed.

**Cause.** Ends were announced only from the ledger's rows.

**Fix.** Those that heard it record a lapse for it, unless the ledger has its lease or its goodbye. That is announced like any other. Announcing from memory would have been lost with NATS.

A rolling restart in the same outage then lost that knowledge, so each newcomer is now told of such backends.

**What no node can know.** Let every backend die before the ledger returns, and new machines replace them. In one run a backend with no lease served Ann meanwhile, and in the other it never started.
The ledger was down throughout its life, the disks are new, and NATS with no stream keeps nothing. So the new backends see the same in both runs, and cannot name it in the first.
The only way out is for such a backend to admit nobody, and then an outage of the ledger would stop the sessions of every backend that restarts in it.
A file on each machine would help where the same machines return, and so would reading a stream of arrivals where there is one. Neither was built.
A dispatcher can tell such arrivals by their `lease` of 0, and check them with `homing.online`.

**Tests.** `leaseless-backend-is-never-announced-gone` and `leaseless-backend-is-forgotten-with-its-witness`. The expected failure `leaseless-backend-is-forgotten-with-its-fleet` shows the rest.

**Cost.** Its `gone` has an empty `name`, since heartbeats carry none.

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
