# Presence is unknown beside a backend of the last release

The independent test of the phone's fixes found it. In a mixed fleet, half of the dead apps stayed `unknown`.

**Cause.** The request for a roll call went to the driver's keeper, and an older one dropped it.

**Fix.** The backend that has the dead session calls the roll itself.

**Cost.** None.

**Test.** `faults/run presence-is-unknown-beside-a-released-backend`.
