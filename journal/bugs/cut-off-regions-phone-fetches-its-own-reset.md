# In a cut-off region, a short stall makes Homing's client fetch a reset from the other region

Status: open

**Found by** a model's test of pools and regions.

**Promise.** If only the link is lost, each region goes on serving the phones that come to its own address.

**How it showed.** The west had been cut from the quorum for 15 s, and still served a phone whose DNS listed both regions. Its balancer paused for half a second, and the session ended with a reset.

**Cause.** After one wait, each further port takes the name's next address (homing-quic's `planner/addresses.rs`). That is the east, which has a verdict of silence on every western worker. The client takes its reset as final.

**What to try.** No fix has been made. Distrust a verdict of silence about an owner that was heard a moment ago.

**Test.** None. A case showed it in 40 runs of 40 with single threads frozen, but in only 3 of 20 when the whole fleet kept stalling. So it would pass by luck.
