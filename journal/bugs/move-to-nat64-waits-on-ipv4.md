# A move to an IPv6-only interface misses P8, and takes 5.5 s to reach a bridge

**Found by** the independent test of the connectors.

**Kind:** other broken promise. **It takes** plain use.

**Promise.** P8: 1 RTT + 200 ms. A bridge about 1 s into a move where UDP has never answered.

**Steps and result.** With the fleet given by its IPv4 address, no loss, and a round trip under 1 ms, a move by `Interface` takes 263 ms. With UDP blocked there, it takes 5.5 s, by name too.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** From reading: on Linux, an IPv4 socket that is bound to an interface with no IPv4 still connects, with another interface's source (crates/homing/src/client/network.rs:65). So IPv4 counts as routed, and the NAT64 lookup waits for a second port (paths.rs, `open`). `identify` also takes the network for the Wi-Fi, where UDP has worked (memory.rs).

**Limits and variations.** Android's and iOS's own binding may not do this.

**Fixed.** On Linux, IPv4 by an interface that has no such address is tried last, starts the lookup at once, and does not identify the network. It is still tried, since an unnumbered link can work. The case of this name shows it.
