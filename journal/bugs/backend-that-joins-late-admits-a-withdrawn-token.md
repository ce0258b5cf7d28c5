# A backend that waits for a balancer serves with a withdrawn token key

**Found by** the independent test of the fix for reloads.

**Kind:** a security hole, and a wrong answer. **It takes** a backend that missed a replacement, and reaches no balancer in its first 3 s.

The promise, M7 and the runbook: one that starts with a key which the running ones have withdrawn admits no driver.

Steps: it starts 10 s before the balancer, beside the backend that withdrew the key. Got: up to 5 of 12 withdrawn tokens were admitted, and up to 5 of 12 good ones refused.

Cause: sessions waited for the answers only in the first 3 s of the process, in which none could come. By then it asked as seldom as every 5 s. It also believed the list of a balancer that was still starting.

**Fix.** The 3 s count from the first session. Until a fit balancer has answered, the backend asks every 100 ms.

**Cost.** If no balancer in `fleet.balancers` is fit, a backend's first sessions wait for 3 s.

**Test.** The case of this name.
