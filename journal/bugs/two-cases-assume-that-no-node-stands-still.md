# Two cases assume that no node stands still

Status: fixed

**Not cured.** Neither is known to have failed so without provocation.

**Found by** a model that played the cases which are new or changed since cf46680e, while it froze one thread at a time for up to 300 to 500 ms. These two failed once each, in about 780 runs.

**Cause.** In both, the phone does as it should.

- In `ledger-outage-stops-no-session`, a frozen node leaves the phone in silence, so it opens another session and closes the first. The case takes that departure for the outage's work.
- In `lingering-stream-costs-more-than-an-idle-session`, the phone dialled anew at the moment of a keep-alive, probably because the answer was late. The case counted 19 packets, and allows 8.

**What failed.** Each case was made to set its scene again, up to three times, if it had failed while the balancer counted a doubt. Under freezes of up to 800 ms, each still failed 1 run in 20.
A doubt does not mark every stall: the second case counted 9 packets with none, and 54 with none when both backends were paused. Pausing each backend for 1.5 s did not make even the unchanged first case fail, so its cure could not be shown to work. Both changes were taken back.

**What to try.** Have the rig measure how long each node's threads stood still, and set the scene again by that.
