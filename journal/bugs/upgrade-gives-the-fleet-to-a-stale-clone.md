# An upgrade gave the fleet to a stale clone

**Found by** the independent test of proof after the write.

**How it showed.** The first upgraded backend started on an old snapshot. It gave receipts, and the real store was then refused.

**Cause.** Backends of the last release write no marks, so a snapshot of any age had the latest.

**Fix.** A backend that would write the first mark beside others must find the photo of each part's newest event. A clone that has those photos still passes, as an overlay does. Waiting for all the old leases to end was set aside, since no upgraded backend would then store a photo until the last old one had stopped.

**Cost.** A real store that has lost its newest photo is refused by upgraded backends until another photo comes, or the upgrade ends.

**Test.** The case `upgrade-gives-the-fleet-to-a-stale-clone`.

**Open again.** The demand for the newest photo was undone. It refused a restored store that the operator had accepted, as `unheard-step-stops-a-restored-fleet` showed. The case is an expected failure.
