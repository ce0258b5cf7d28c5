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

That barred [a proxy](no-standby-bars-a-proxy-on-the-first-link.md) and [a sound link](no-standby-bars-the-only-link-with-an-address.md), and no session is worse than a costly one.

**Fix.** Nothing is barred. With `--no-standby`, once a session is answered by the second link, `homing connect` adds a path by the first link alone and chooses it. The whole uplink becomes its cold standby, so the usual rules bring the session back, and keep it on the second link while only that works. The links are ranked as before.

**Cost.** Until the routes change, the session has a cold standby's keep-alives. While the first link is dead, a new session takes 0.5 s longer. Without the option nothing changes, so a session may stay on either link.

**Tests.** The case of this name, which now also kills Wi-Fi for good, and the two cases that undid the first fix. In trial runs, the session also returned after a minute with Wi-Fi dead and a restart of its backend, and after four short silences. It outlived the loss of either route.

**An independent reading** found that [the links were ranked only once](connect-keeps-to-a-link-that-is-first-no-more.md). The changed case is stricter than it was.
A connection outlived a new default route that led nowhere, four losses of the second link's route, and a block of UDP on Wi-Fi, after which it returned to Wi-Fi by TCP.
