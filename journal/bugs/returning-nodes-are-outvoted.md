# Backends that return beside the smaller side of a cut lose their sessions

Status: open

The independent reading of the checks found it, in dense seed 700053914 and plain seed 710038706. Two of three balancers are cut off while the backends are down. The backends return beside the third, and
serve phones without a break. The two declare them dead, and those sessions are reset, though their side has four nodes of six. That breaks P3. Dense 720037932 and plain 730014746 look alike, and were not traced.

**Cause.** By reading: the two were most of the fleet when the cut began, and [nodes that join later never outvote that](both-sides-grow.md). Phones' IDs name the new backends to them, and they count those backends' silence.

**Not tried.** A balancer could refuse to judge a worker that no node on its side has ever heard. P2 would then fail for a backend that starts and is lost unheard.

**Test.** `faults/run returning-nodes-are-outvoted` shows it on the virtual clock. It has not been shown on real processes.
