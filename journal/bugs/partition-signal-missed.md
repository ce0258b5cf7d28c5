# A balancer that is cut off with a backend stays ready, if the cut comes in two steps or no phone moves

Status: open

The independent test of the fleet found it. In both cases it was ready for 30 s, and its five old phones were neither served nor closed. A balancer
that does stand aside returns after ten minutes of the cut, which no case waits for.

**Cause.** `homing-fleet/src/balancer/peers.rs` decides only once, when a balancer goes missing, whether a backend went with it. And the signal is an
ID of a new epoch, which only a phone that crosses from the other side can bring.

**A fix to try.** Signal whenever a balancer is missing, and let a side that knows that it is the smaller stand aside.

**Test.** `faults/run partition-signal-missed partition-signal-needs-a-move` shows it.
