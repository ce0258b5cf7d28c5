# When a leaf node with most of the backends loses its hub, the backends that still work send their phones to those that are cut off

**Found by** the independent test of the connectors.

**Kind:** hang, and with no stream lost events. **It takes** an ordinary fault.

**Promise.** P3. Only a backend that cannot reach NATS sends its phones away.

**Steps and result.** Ann's backend, the stream and the dispatcher use the hub. Two more backends use a leaf, whose link is cut. Ann works for about 13 s more. Her backend then turns `impaired` and sends her to the leaf's side, which says `ready` and `homing_dispatch_connected 1`. No ping is saved and updates are `unknown` while the cut lasts.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** Reach is only the share of the roll that is heard (crates/homing-dispatch/src/lease/reach.rs:23, 69). A stream's acknowledgements count for nothing. The same test picks who publishes photos' events (service.rs, `is_connected`).

**Limits and variations.** With no stream, in one run with a cut of 30 s, a subscriber on the hub heard 15 of 31 confirmed pings and 4 of 30 photos' events, even 20 s after the mend. The manual allows *sent* events to be lost in a cut, but here Homing moves them across it by itself. A cluster's server with most of the backends should do the same (not run).

**Fix.** A backend whose named streams have all answered in the last 8 s keeps its phones, and may publish photos' events.

With no stream there is no fix. A backend hears the same two of three fall silent whether dispatch is on its own side of the cut or on theirs, so it still follows the majority. The majority's own phones also stay where they are.

**Cost.** If dispatch is on the other side from the stream, those phones' pings are saved and their updates wait.

**Test.** `faults/run cut-off-leaf-takes-every-phone`.

**The independent reader's verdict.** The argument for no stream holds, since a program that only subscribes gives a backend no sign of its side. The fix [let photos' events with no stream cross the cut](cut-off-backend-takes-all-photo-events.md), which is mended.
