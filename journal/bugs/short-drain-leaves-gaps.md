# A planned stop with a short grace leaves phones without a session, and restarts photos

Status: open

The manual listed it as a limit, though it breaks a promise. With 5 s of grace, a rolling restart under 20,000 simulated phones leaves about 250
without a session for a while, and restarts 4 photos.

**Cause.** Most of those phones are out of reach during the grace, such as quiet ones whose NAT has rebound, and the rest hear too late. [Planned
stops](../planned-stops.md) has the design.

**Test.** `faults/run short-drain-leaves-gaps` shows it.

## Why no backend can close those gaps

A phone whose NAT has rebound cannot be reached until it sends, and does not know that it must. If it is quiet for the whole grace, it cannot tell a run with the stop from
one without. So it holds a second session in both or in neither, and its first packet after the grace finds no backend for its only one. Of 264 gaps, 245 were of this kind, and in the other 19 the
phone sent too late for a handshake. Likewise a photo that needs longer than the grace has left cannot finish on that backend.

What would close them is in the operator's or the phone's hands: a grace above the 20 s for which a phone may be quiet, as the default of 30 s is, or a keep-alive shorter than the grace.
Otherwise every phone would have to keep two sessions at all times. The proof does not cover a photo that a phone begins in the last second, before it has heard of the stop.

**Checked by** the independent test of the fix for reloads. The argument holds for a phone that is out of reach for the whole grace. It does not cover every restarted photo, so the bug rightly stays open.
