# Quick moves onto working paths end the session with `OutOfIds`

Status: open

The independent test of the transport found it. Each move was confirmed by an echo. With no pause the 138th failed, and with 10 ms about the 300th.
Dense seeds of release 0.1 (158965, 620767) ran out in another way, by 24 moves onto paths that half answered; those seeds no longer draw the same
scenarios.

**Cause.** The server gives one ID each 20 ms after a burst of 128 (`homing-quic/src/ids/issued.rs`). A hard move with no spare ID ends the session at
once.

**A fix to try.** Do not ration the IDs that replace those of validated paths.

**Test.** `faults/run many-moves-run-out-of-ids` shows it.
