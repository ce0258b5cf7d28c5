# A balancer with an empty disk trusts itself beside a backend with a state file of release 0.2

Status: open

The independent test of the fleet's latest fixes found it, in five runs of five. During a cut, a balancer is upgraded with an empty disk, beside such a backend.
It resets living sessions beyond the cut, where a balancer runs that it does not list. Release 0.2 does the same.

**Cause.** By reading, `hears_an_upgrade` clears [the mark of a count with no memory](wiped-side-takes-itself-for-new.md), though the old file counts no balancers.

**No fix has been tried, and no case shows it.**
