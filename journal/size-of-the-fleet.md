# Every node remembers the size of the fleet

A majority means nothing to a balancer that does not know the whole. One that started during a cut knew only its own side.

**Decision.** A balancer that knows the fleet puts two numbers in its heartbeats: the balancers that have run, and those plus the backends with a vote.
A 128-bit filter says which balancers those are, so that one which is not running makes up the number only if it was counted.
Every other node repeats them and writes them to its state file (`homing-fleet/src/roll.rs`). Only a present count from such a balancer can lower them.
A newcomer takes them as a floor under its own count, and adds the nodes that no count has included. Unless a node has had the numbers firsthand
within 12 s, the workers that phones' IDs name count too. It knows the fleet when one of these holds, and the nodes that it has still not heard then count as lost:

- It knows as many nodes and balancers itself, and the numbers are recent.
- It hears every balancer and some worker, and no running balancer knows better. This is the start of a whole fleet. In a new fleet, most of the nodes will do.
- It has counted silence for 12 s, after which a veteran would have written the missing nodes off too. This needs a recent count, or every balancer accounted for.

A count from state files alone [may be far too low](bugs/old-zone-late-phones.md), however long the balancer waits. With no more than that, it gives no verdict on the silence of a worker
that it has never heard. Where a dead node cannot be told from one beyond a cut, a missing close is better than an ended session.

With no floor from anybody, it counts silence only when it hears every balancer that it knows of. It still rotates keys by its own count, since it
then holds every key for 200 s anyway. Beside nodes of release 0.2, which tell no size, it falls back on its own count and phones' IDs.

**Rejected.** A flag by which a fit balancer admits a newcomer. A balancer stays fit for 1.5 s into a cut, but hears only its own side's workers after 650 ms,
so a newcomer could be admitted in between. A size does not depend on who is heard just now. The flag would also have stopped all verdicts in a fleet of two balancers, once one
was lost and the other restarted. Letting a minority judge the workers that it has heard [ended living sessions](bugs/cut-shifts.md) too.

**Growth.** The count also says how many nodes have joined since a majority was last heard. They [tip no balance](bugs/both-sides-grow.md), so a fleet that has lost half
of its nodes goes on only by an operator's word.

**Formats.** The numbers travel in a part of the trailer that is parsed by itself, because release 0.2 would discard a changed `Extras` whole. In the state file they follow
the old fields, where 0.2 reads nothing.

**What cannot be known.** If every node on one side has lost its disk, and that side has every seed, it looks exactly like a new fleet. It then [resets no phone of a silent stranger](bugs/wiped-side-takes-itself-for-new.md).
