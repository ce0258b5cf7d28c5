# A marker passes a photo that never failed

The independent test of the clients found it. One delivery's video was over the quota, and another's marker was then stored before its photo.

**Cause.** The refusal paused all large items, and whatever was behind a paused item began.

**Fix.** Nothing passes an item that is only paused. One that has failed stands aside, and takes the rest of its delivery with it.

**Not chosen.** [One order for items](../one-order-for-items.md) has the options.

**Cost.** An item that is over the quota holds up the items behind it in its own delivery.

**Test.** `faults/run marker-passes-a-photo-that-never-failed`, and `faults/run marker-passes-its-own-refused-video` and `a_marker_follows_its_delivery_however_often_the_store_fails`.
