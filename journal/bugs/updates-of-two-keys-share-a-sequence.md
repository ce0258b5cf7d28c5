# A kept update is lost if another key's has its sequence

The independent test of the phone's fixes found it. A route and a shift were both kept with sequence 1, and only one was shown.

**Cause.** [One identity for each update](../one-identity-for-each-update.md) took them for one.

**Fix.** Tries in different orders are one update only if their bodies have the same digest, which the phone remembers.

**Cost.** One more record for each update. A retry that changes both its headers and its body is a new update.

**Test.** `faults/run updates-of-two-keys-share-a-sequence`.
