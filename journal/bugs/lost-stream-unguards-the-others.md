# While one JetStream stream is lost, a healthy one misses events when its leader changes

Status: open

The independent test of the second fixes for JetStream found it, with five servers. A stream of photos lost its only server, and 72 s later a stream of pings lost its leader.
That stream missed 164 and 246 of 2,760 confirmed pings, which were counted. With the first stream left alone it missed none.

**Cause.** `homing-dispatch/src/streams.rs` has one wait for all streams, so giving up on one gives up on all until it is back or deleted.

**Not tried.** Give up stream by stream, and hold each one's events in a queue of its own. That would also keep live subscribers from waiting.

**No case shows it.**
