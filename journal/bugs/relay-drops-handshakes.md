# A balancer that reaches the backends only by a relay stays ready, and loses every new session

Status: open

The independent test of the fleet found it. Six old sessions were relayed, but none of ten new stock clients connected in 20 s. Homing's client tries
other ports, and 58 of 60 connected within 2 s.

**Cause.** With no worker heard, placement falls back on workers in doubt. The forwarder (`homing-fleet/src/balancer/forwarder.rs`) sends a placed
packet straight to its worker, and ignores the relay.

**A fix to try.** Give a placed packet its worker's relay, and be unready if there is none.

**Test.** `faults/run relay-drops-handshakes` shows it.
