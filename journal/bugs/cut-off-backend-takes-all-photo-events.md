# A backend beyond a cut sends the whole fleet's photo events to nobody

**Found by** the independent test of the fix for events.

**Kind:** regression that loses *sent* events. **It takes** an ordinary fault.

**Steps and result.** The photos' relay uses a leaf node, which has the pings' stream. Photos have no stream. The leaf loses its hub, where two more backends, the driver and the subscriber are. The subscriber got none of 5 later events. a895c637 passes.

**Cause.** [A backend whose streams answer](cut-off-leaf-takes-every-phone.md) could relay photos' events, even if none of those streams keeps them.

**Fix.** On the smaller side of a cut, it relays them only if they have a stream.

**Test.** `faults/run cut-off-backend-takes-all-photo-events`.
