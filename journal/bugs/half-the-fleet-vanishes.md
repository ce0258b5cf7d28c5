# When half of the fleet vanishes, a balancer among them, stock clients get no close

Status: open

The manual listed it as a limit, though it breaks a promise. P2 promises a close within 25 s. Homing's client leaves once another backend serves it,
but a stock client waits for its idle timeout. The simulator's checker and the audit both excuse it.

**Cause.** The survivors cannot tell it from a partition in which they are the smaller side. [The verdict of death](../verdict-of-death.md) argues
that P2 and P3 cannot both hold there.

**Test.** `faults/run half-the-fleet-vanishes` shows it.
