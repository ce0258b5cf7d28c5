# An app of the last release shows a replaced route

The independent test of the phone's fixes found it. Route 2 was read before the upgrade, 1,024 updates followed, and a retry of route 1 was then shown.

**Cause.** That app answers `unknown` for an update that was overtaken so long ago. [The fix for apps of 0.2](released-app-loses-a-kept-update.md) then sent it under another ID, and the ledger had no mark to stop it.

**Fix.** From a phone that repeats kept updates, `unknown` for an update with a key means that it is replaced.

**Cost.** A route that an app of 0.2 died with is still lost if the app's very next run is of the last release.

**Test.** `faults/run released-app-shows-a-replaced-route`.
