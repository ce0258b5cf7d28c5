# When half of the fleet vanishes, a balancer among them, stock clients get no close

Status: proven impossible

**Since the redesign.** With [the stated quorum](../quorum.md), our client still gets its close from doubts. Stock clients get theirs once a quorum runs, or the operator lowers it. What follows describes the design before it.

The manual listed it as a limit, though it breaks a promise. P2 promises a close within 25 s. Homing's client leaves once another backend serves it,
but a stock client waits for its idle timeout. The simulator's checker and the audit both excuse it.

**Cause.** The survivors cannot tell it from a partition in which they are the smaller side. [The verdict of death](../verdict-of-death.md) argues
that P2 and P3 cannot both hold there.

**Proof.** In one run those machines lose power. In another a cut parts them from the rest, and they go on serving. A surviving balancer gets the same packets at the same times in both, so it acts the same.
A reset in the second run ends a session whose owner a balancer reached throughout, which P3 forbids. So it sends none in the first. A tie-break helps at exactly half only, by ending the other half's sessions in a cut.

**Remedy.** An operator who knows that the machines are lost runs `homing forget-absent`, and the resets begin 12 s later.

**Test.** `faults/run half-the-fleet-vanishes` shows it.
