# An outage of NATS empties the backends that are not yet upgraded

The independent test of the phone's fixes found it. With all of NATS down in a mixed fleet, the older backend sent its phones away.

**Cause.** [A deaf backend](backend-without-nats-stops-kept.md) noted 4 in its lease, which the last release reads as a good connection.

**Fix.** The note is 256. That release reads only the low byte, which says that there is no connection.

**Cost.** None.

**Test.** `faults/run nats-outage-empties-released-backends`.
