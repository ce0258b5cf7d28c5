# A captive portal's DNS answer replaces the fleet's address on the working network, so `homing connect` opens no more sessions

**Found by** the independent test of the connectors.

**Kind:** hang. **It takes** ordinary faults.

**Promise.** The client resolves on each network. The old route is used until a new one answers.

**Steps and result.** A session runs on cellular. A captive Wi-Fi takes the default route and `resolv.conf`, and answers with its portal. The session rightly stays on cellular, and outlives a gap of 2 s. The only backend is then down for about 3 s. No session opens in the next 30 s, though cellular is sound.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** Unanswered ports make the cellular path look the name up again. It cannot reach the Wi-Fi's nameserver, so it takes the system's answer, which is the other network's (crates/homing/src/client/network/resolver.rs:43). `replace` drops the good address, and one unanswered try clears `answered` (addresses.rs:59, 44).

**Limits and variations.** If the first dial after the death succeeds, nothing shows. With both networks' nameservers listed, a later lookup should mend it (not run).

**Fixed.** The address at which a session was last heard on a path keeps its turn there. A first version put it back at the end of the line after each lookup, and each failed race brings a lookup, so its turn seldom came. It now keeps its place. The case of this name shows it.
