# A small marker passes a `Low` video

The independent test of the clients found it. A marker that followed the manual's advice was stored first.

**Cause.** Small items passed large ones of every priority, and none is below `Low`.

**Fix.** `Low` items keep their order whatever their sizes.

**Not chosen.** A fourth priority would leave apps that follow the advice wrong.

**Cost.** A small `Low` item waits for large ones.

**Test.** `faults/run small-marker-passes-a-low-video`, and `a_marker_follows_its_delivery_however_often_the_store_fails`.
