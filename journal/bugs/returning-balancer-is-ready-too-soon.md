# A balancer that returns from a cut can be ready before it learns that it lacks the secret

Status: fixed

**Since the redesign.** The secret file now states its stage, so no node works out from the others which secret to use ([why](../quorum.md)). A balancer is also unfit until a backend has answered it. What follows describes the design before it.

The simulator found it at plain seed 961106923, which is one of 18,000. A ready balancer dropped valid IDs for about 0.1 s, against P4.

**Cause.** The balancer was cut off while the secret was replaced, and two of the other three were down when it returned. It became ready 0.2 s after the cut ended.
It heard the remaining balancer 0.1 s later, and only then stood aside as `lacks-secret`. Why the backends' heartbeats did not hold it back has not been traced.

**Fix.** None has been tried.

**Test.** The case `returning-balancer-is-ready-too-soon` plays the seed's six faults that matter. It failed on 58 of 61 seeds.
