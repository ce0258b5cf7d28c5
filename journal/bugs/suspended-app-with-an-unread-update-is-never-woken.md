# A suspended app with an unread update is never woken

The independent test of the core found it. Three updates were `backed-up`, and no `homing.quiet` came.

**Cause.** A try that found no room began no silence.

**Fix.** It is that of [the dead phone which blocked a living one](dead-phone-with-an-unread-update-blocks-the-living-one.md).

**Cost.** None beyond that fix's.

**Test.** `faults/run suspended-app-with-an-unread-update-is-never-woken`.
