# After 1 s of silence on Wi-Fi, `homing connect --no-standby` moves to an IPv6-only cellular link and does not return

Status: fixed

**Found by** the independent test of the connectors.

**Kind:** other broken promise. **It takes** an ordinary fault.

**Promise.** `--no-standby`: "Never use the system's second default route, as when that link is costly". A client returns after eight prompt answers.

**Steps and result.** Wi-Fi has IPv4, and cellular has IPv6 with NAT64. The session starts on Wi-Fi, which is silent for 1 s. 30 s later (50 s in another run) all traffic is on cellular.

**How often.** 4 of 4, three on NATS 2.15.1 and one on 2.9.10 where NATS is used. The control, 0 of 3.

**Cause.** One `Uplink` holds the routes of both families, even on different interfaces (crates/homing-gateway/src/connect/uplink.rs:24, 41, 54). So the other link is only another port of one path, and nothing brings the session back.

**Limits and variations.** Without the option it stayed on cellular too, 8 s after Wi-Fi came back up. With `--no-standby` off and a silent Wi-Fi the move itself is right.

**Tried and undone.** With `--no-standby`, where the two families reach the fleet by the default routes of different links, the one with the higher metric gets no socket. The other must be Wi-Fi, a cable or a link of the same kind. A tunnel is never barred, nor is any route while a rule or a narrower prefix leads to the fleet, nor the only route.

That barred [a proxy](no-standby-bars-a-proxy-on-the-first-link.md) and [a sound link](no-standby-bars-the-only-link-with-an-address.md), and no session is worse than a costly one. The two links are still one path, so a session that has moved to the second stays there until that fails or the routes change. Making it the standby would mend that, and was not tried.

**Open.** The case `connect-stays-on-the-costly-link` is an expected failure.
