# A download stalls for good on a path that drops full packets, beside a working standby

Status: fixed

The independent test of the transport found it. Wi-Fi began to drop datagrams over 1,100 bytes, and no byte came in 40 s. The client reached the
standby once, and moved back 1 ms later.

**Cause.** Only the loss of the client's own full packets marks a path as narrow (`homing-quic/src/connection/silence.rs`). The server's probes and
responses are small, so they pass and clear the suspicion.

**Fix.** The server counts lost full packets too, and after three in a row sends a PING in a small packet of its own. After two PINGs with no full
packet between them, the client pads its challenges, and only an answer to such a one ends the doubt. The server pads that answer. The doubt belongs
to the path (`paths/width.rs`), so no further port clears it with a small answer. Several small frames that fill a packet count as a full one.

**What failed.** The server's bare PING alone was not enough. It is filled with data if any waits, and never sent while the client's small messages
keep resetting the back-off. The seeded test also found a client that changed ports faster than it found losses, so what is in flight at a change of
port now counts as lost.

**Cost.** A false suspicion costs one exchange of 1,200 bytes. While the fleet says that it is full, no width is tested, since it sheds large packets first.

**Tests.** `faults/run narrow-path-stalls-download`, `a_download_leaves_a_narrow_path_though_small_messages_pass` in `homing-quic`, and the seeded
test in `homing-quic/src/tests/any_way.rs`.
