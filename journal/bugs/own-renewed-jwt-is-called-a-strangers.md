# A driver's own renewed JWT is called a stranger's

The independent test of the phone's fixes found it. Ann changed a `nickname` that had equalled her `username`, and her client refused her token and her photos.

**Cause.** [The fix for another driver's JWT](other-drivers-jwt-passes-for-the-owners.md) wanted every claim that had held her name to hold it still.

**Fix.** If only some do, and `sub` was never among them, a backend decides.

**Cost.** Without coverage, such a token is believed after 5 s.

**Test.** `faults/run own-renewed-jwt-is-called-a-strangers`.
