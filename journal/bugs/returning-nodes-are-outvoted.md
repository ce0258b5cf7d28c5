# Backends that return beside the smaller side of a cut lose their sessions

Status: partly fixed

The independent reading of the checks found it, in dense seed 700053914 and plain seed 710038706. Two of three balancers are cut off while the backends are down. The backends return beside the third, and
serve phones without a break. The two declare them dead, and those sessions are reset, though their side has four nodes of six. That breaks P3. Dense 720037932 and plain 730014746 look alike, and were not traced.

**Cause.** By reading: the two were most of the fleet when the cut began, and [nodes that join later never outvote that](both-sides-grow.md). Phones' IDs name the new backends to them, and they count those backends' silence.

**Fix.** A balancer that knows of no running worker, and misses a balancer, does not count the silence of a worker that it has never heard. It also stands aside while phones name such a worker.
Refusing the verdict alone kept the sessions, but broke P4, since the two stayed ready.

**What is left.** Three of the four seeds pass. Dense 720037932 still resets five sessions, and was not traced. By reading, the rule does not help if one backend still runs on the two balancers' side.

**Test.** `faults/run returning-nodes-are-outvoted` fails without the fix, on the virtual clock. It has not been shown on real processes.

**Cost.** While every backend is down and a balancer is silent, the phones of a backend that came and went unheard get no reset.
