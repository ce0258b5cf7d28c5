# One driver's phones hold up each other's pings

The recorder's `leader-cut-off` found it, in [the fix for a restarted app's pings](restarted-apps-pings-are-saved-out-of-order.md). No release had it. 719 pings were never confirmed.

**Cause.** Two backends each had late pings of one driver's, from different phones. Each waited for the other's oldest, so they saved one for each exchange of heartbeats.

**Fix.** Pings that have waited for another backend's hold up none, until their line has emptied.

**Cost.** If an app restarts twice in one outage, its second and third runs' pings can be out of order.

**Test.** `faults/run one-drivers-phones-hold-each-other-up`.
