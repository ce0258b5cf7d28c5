# `homing connect --no-standby` cannot reach a proxy on its first link

**Found by** the independent test of the fix for paths.

**Kind:** no session, and a regression from d39171b8. **It takes** plain use, with the two families' default routes on different links.

**Promise.** HTTP proxies work (T8). The option only keeps the session off the link with the higher metric (docs/gateways.md).

**Steps.** Wi-Fi has IPv4's default route, and cellular has IPv6's. The fleet has addresses of both. The only way out is a proxy with an IPv6 address on Wi-Fi's own subnet.

**Got.** No session: `through the proxy fd00:1::1:3128: network unreachable`.

**How often.** 3 of 3. Without the option, 0 of 3. Release a895c637, 0 of 3.

**Cause.** `Uplink::route_for` gives any address that has a route of its own the fleet's route of the same family. `open_route_for` then refuses it as barred (crates/homing-gateway/src/connect/uplink.rs). So the whole family is barred, whichever link would carry it.

**Elsewhere.** By reading, so is a proxy or a nameserver of that family inside a VPN.

**Fix.** Refuse only an address that the system routes by the barred interface.

**Fix.** [The change that caused it](connect-stays-on-the-costly-link.md) was undone, and that milder bug was later fixed in another way.

**Test.** The case `no-standby-bars-a-proxy-on-the-first-link`.
