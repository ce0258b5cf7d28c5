# A lost backend's phones get no reset if the nodes with disks start late

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), a balancer judges any worker that an ID names, whatever any disk remembers. What follows describes the design before it.

The independent test of the fleet's fixes found it. After a power cut the balancers and a backend start with empty disks, and the backends that kept theirs start over 12 s later.
The stock phones of a machine that never returns then wait for their idle timeout, or for `homing forget-absent`. Release 0.2 reset them, by a guess that also ended living sessions.

**Cause.** A balancer [learns of earlier incarnations](../whom-a-new-balancer-judges.md) only for 12 s after its first worker. A later worker may have crossed a cut, and name backends that live beyond it.

**Considered, and not built.** A balancer could believe a late worker whose stored count names only balancers that it hears. A cut that heals for a moment would pass that check,
and the far side's backends would have no votes here when it returned. A missing close is the lesser harm.

**Test.** `faults/run late-disk-draws-no-reset`, an expected failure.
