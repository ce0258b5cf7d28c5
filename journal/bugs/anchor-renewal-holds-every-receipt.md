# One lost request of an anchor's renewal held every receipt of its backend for 30 s

Status: fixed

The independent test of the store's fixes found it. A renewal's copy came after its step had moved on, and the second try was never answered. No phone had an answer for 30 s. No data was lost.

**Cause.** The second try keeps the trail from taking steps, so that its step stays, and it did so until the request timed out. Every answer waits for a step.
Only a trail's first anchor could do this until [anchors were renewed](versioned-bucket-slows-with-every-photo.md).

**Fix.** The second try keeps steps back for at most 3 s, and then goes on beside them. Giving it up at that point would fail photos at a store that is only slow. See `trail/locate.rs`.

**Cost.** Such a loss still holds the backend's receipts for 3 s, as a lost copy of a step does, and its own photo for 30 s.

Anchors have since been [made from posted steps](copied-anchor-gives-false-receipts.md). They keep no step back, and a lost request for one is made again after 3 s.

**Test.** `faults/run anchor-renewal-holds-every-receipt`.
