# `homing connect --no-standby` bars a sound Wi-Fi for a link that has only a link-local address

**Found by** the independent test of the fix for paths.

**Kind:** no session, and a regression from d39171b8. **It takes** plain use, beside a router that announces an IPv6 default route and no prefix.

**Promise.** The session follows the machine's routes (docs/gateways.md). The option bars a link only if both families reach the fleet.

**Steps.** Wi-Fi has IPv4's default route, with metric 600. Another link has IPv6's, with metric 100, and no address but `fe80::`. The fleet has addresses of both families.

**Got.** No echo in 30 s, though Wi-Fi is sound and is the only link that could ever reach the fleet.

**How often.** 3 of 3. Without the option, 0 of 3. Release a895c637, 0 of 3.

**Cause.** `HostRoute::second_among` ranks routes by metric alone (crates/homing-gateway/src/connect/route.rs). The winner need not have a source that the fleet can answer.

**Elsewhere.** A first link that has an address and has never led anywhere also leaves no session, where the release had one.

**Fix.** Leave out a route whose source is link-local. Better, bar the second link only once the first has answered.

**Fix.** [The change that caused it](connect-stays-on-the-costly-link.md) was undone, and that milder bug was later fixed in another way.

**Test.** The case `no-standby-bars-the-only-link-with-an-address`.
