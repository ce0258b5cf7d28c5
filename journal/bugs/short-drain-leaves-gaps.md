# A planned stop with a short grace leaves phones without a session, and restarts photos

Status: open

The manual listed it as a limit, though it breaks a promise. With 5 s of grace, a rolling restart under 20,000 simulated phones leaves about 250
without a session for a while, and restarts 4 photos.

**Cause.** Most of those phones are out of reach during the grace, such as quiet ones whose NAT has rebound, and the rest hear too late. [Planned
stops](../planned-stops.md) has the design.

**Test.** `faults/run short-drain-leaves-gaps` shows it.
