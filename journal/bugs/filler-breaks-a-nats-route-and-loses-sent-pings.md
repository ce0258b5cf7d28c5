# When an idle backend pauses beyond a slow link, another's filler breaks the NATS route, and a healthy driver's confirmed pings are lost

**Found by** the independent test of dispatch.

**Kind:** lost data. **It takes** an ordinary fault.

**Promise.** docs/events.md, of an event that is *sent*: "It then reaches whoever is subscribed, unless that server dies first or is cut from its cluster." No server died and no link was cut. Homing's own traffic ended the route.

**Steps.** Two NATS servers with deploy/nats.conf have 10 Mbit/s between them. Ann's backend uses one. A subscriber and an idle backend use the other. No stream is named. Ann has ten small pings confirmed each second, while the idle backend pauses for 6 s.

**Expected:** the subscriber gets all 250. **Got:** NATS logs "Slow Consumer" and "Router connection closed: Stale Connection", and 52 or 53 never come.

**How often.** 5 of 5 on NATS 2.15. The control, with no pause, 0 of 3. In single runs at 20 Mbit/s, three paused backends lost 56, and one lost none. Four lost none at 50 Mbit/s.

**Cause.** `Agent::review` sends each silent backend 480 KiB every 100 ms, 32 times (crates/homing-dispatch/src/agent/mod.rs:388-391, roster.rs:11). That is 39 Mbit/s for each, on whatever routes lie between. The route's own pings wait behind it.

**Elsewhere.** The load grows with the number of silent backends, so two regions should meet it on far faster links. journal/depot-at-scale.md has the untraced collapse of NATS, in which filler may have had a part.

**Fix.** No filler crosses a route. NATS's own pings drop a hung backend, and one that is only late keeps its shards. [The design](../hung-backends.md) has the options.

**Cost.** NATS 2.9 never pings a busy client, so it gives a hung backend its share of requests until the socket fills. Another backend on the same server fills it. Where there is none, the expected failure `old-nats-keeps-a-lone-hung-backend` shows the cost.

**Why that regression stays.** The old bug was worse. It silently lost confirmed pings of healthy drivers, on every version of NATS, with the recommended settings.
The new one loses nothing and gives no false answer: requests go unanswered and are retried. It takes a NATS that the manual says to leave, and `deploy/nats-2.9.conf` ends it.
Only bytes to the hung backend's socket make 2.9 drop it, and with no other backend on its server they must cross the same link as the route.
Dialling that server to fill it from there would spare the route but not the link, and would be code for one old program.

**Test.** `faults/run filler-breaks-a-nats-route-and-loses-sent-pings`.

The case `filler-reaches-a-far-watcher` pauses a backend while a program on another server watches `homing.>`.
