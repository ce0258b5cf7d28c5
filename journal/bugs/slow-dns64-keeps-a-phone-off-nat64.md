# On an IPv6-only network whose DNS64 answers AAAA over 50 ms after A, the client never connects

**Found by** the independent test of the connectors.

**Kind:** hang. **It takes** plain use.

**Promise.** The client "uses NAT64 where there is only IPv6". P8.

**Steps and result.** An app moves from Wi-Fi to an interface with tayga and a DNS64 whose AAAA answers take 100 ms. `getent` gives the NAT64 address. No ping passes in 30 s, by UDP or a bridge. With 20 ms it works.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** `resolve_through` waits 50 ms for the second family, throws it away, and prefers that half to the system's whole answer (crates/homing/src/client/network/resolver.rs:34, 42). RFC 8305's 50 ms is a wait before the first try, and late answers are still used. Here the only family kept has no route.

**Limits and variations.** Also seen once each, for 50 s: as a standby, and with the fleet given by its IPv4 address (through `ipv4only.arpa`). The case's DNS64 is slow every time. One that caches would cost only the time to the next lookup. `Interface` (so iOS) and `homing connect` use this function. Android uses its own resolver.

**Fixed.** The 50 ms begin only once an address with a route is in hand. Until then a nameserver that has answered has 3 s. The case of this name shows it.
