# A download stalls for good on a path that drops full packets, beside a working standby

Status: open

The independent test of the transport found it. Wi-Fi began to drop datagrams over 1,100 bytes, and no byte came in 40 s. The client reached the
standby once, and moved back 1 ms later.

**Cause.** Only the loss of the client's own full packets marks a path as narrow (`homing-quic/src/connection/silence.rs`). The server's probes and
responses are small, so they pass and clear the suspicion.

**A fix to try.** Pad the server's probes while its full packets are lost, and validate a suspected path only with full datagrams.

**Test.** `faults/run narrow-path-stalls-download` shows it.
