# The client's TCP ports

**The problem.** Where UDP was blocked the client never connected. The dialer now says when a TCP port is wanted. This entry is about the real connection behind it.

Figures come from `rig/run bench/roaming/run.py`, with real processes in a debug build, on a machine that was busy with other work. Its links are emulated in user space.

## Choices

**The driver polls the port itself.** A task with channels would be a second queue, where a ping waits behind a photo and the dialer cannot see it.

**Room is asked of `poll`.** With `TCP_NOTSENT_LOWAT`, Linux refuses a write only when it needs a new buffer, which may hold 64 kB. So the driver writes three datagrams, and asks whether the socket is writable.
With a mark of 8 kB a ping beside a photo took 76 ms at the median, and with 32 kB 120 ms. The photo took 8.5 s either way (Cubic, 0.5% loss).

**Datagrams follow the upgrade at once,** which saves one round trip. RFC 6455 forbids it. The bridge and nginx allow it, and tungstenite's own server does not.
So a connection that ends before any datagram has come makes the next one do the opposite.

**The outer TLS trusts the fleet's roots or the system's.** rustls does not give up a configuration's verifier, so they are tried in turn, and the one that worked goes first next time.
An inspected network therefore costs one more connection at each start of the app. Only the second allows TLS 1.2. Checking no certificate would be as safe as UDP, and would spare that connection.
It was rejected because a wrong server should fail with its cause, and because companies audit apps for it.

**A proxy gets 2 s before a direct connection is tried,** since `https_proxy` stays set when a laptop leaves the depot. At first a proxy's 407 was hidden behind that second attempt, which hung. It is now noted at once.

**A network's TCP socket copies a UDP one's address, interface and mark,** so every earlier `Network` works unchanged. Android's mark cannot be copied, so the bindings pass the socket to the app's `bind`.

**A network is known by the device's IPv4 address or IPv6 prefix.** Android's number changes at each visit, iOS calls every Wi-Fi `en0`, and an SSID needs the permission for location.

**A port lingers for up to 1 s when it closes.** A dropped socket answers late bytes with a reset, which destroyed the unsent ones in a test. They may hold the session's goodbye.

**`homing connect` takes the next default route as its standby,** but only from a default route of the main table, and never from a tunnel to a plain link. A flag that names the link would be simpler, but few would set it.

## Results

Medians in seconds, at 5 Mbit/s and 65 ms. Bare TCP's handshake is not timed. A *kept* connection has carried the earlier photos, as the bridge's has.

| Sender's TCP | Photo | By a bridge | Kept bare TCP | New bare TCP | A ping beside it |
|---|---|--:|--:|--:|--:|
| Cubic, no loss | 250 kB; 2.5 MB | 0.64; 4.61 | 0.60; 4.34 | 0.60; 4.33 | 0.16 |
| BBR, 0.5% loss | The same | 0.58; 4.61 | 0.59; 4.55 | 0.61; 4.37 | 0.25 |
| Cubic, 0.5% loss | The same | 0.80; 8.53 | 0.75; 7.11 | 0.61; 5.52 | 0.08 |

With QUIC's own controller still on, the large photo took 6.2 s under BBR and about 11 s under Cubic.

The last row misses the goal of 1.15 times bare TCP. Part of that is the age of the connection, whose window remembers earlier losses. My guess for the rest was that the low mark starved Cubic, and the trial above refuted it. `ss` later showed segments of 1,375 bytes against bare TCP's 1,447, and 5.4% more bytes.
Corking the socket while more is to come, and datagrams of 1,400 bytes, made that 1,436 and 4.6%. The large photo still takes 1.18 times a kept connection's time in the mean of 75, and 1.20 at the median. The rest is not explained.

Holding an upload to two round trips in flight stopped Cubic from overflowing a clean link's queue, where a ping had taken 0.95 s at p99 in the simulator. It made photos about 3% slower at 0.5% loss.

With UDP blocked, a courier's first update comes 4.4 to 4.6 round trips after UDP's 250 ms, and as soon without those at its next start. These include 40 to 100 ms for the process and dispatch, at 200 ms a round trip.
`homing connect` takes one more, since it opens a stream only once the handshake is confirmed. [Sending its first bytes with the last flight](connect-speaks-early.patch) made that 4.3, and 2.17 where UDP works.
But a move in that round trip ends the handshake, and bytes that the service may have had cannot be sent again, so connections were reset. That was taken out.

A quiet phone cannot notice a paused bridge. Keep-alives every 2 s would, at ten times the packets. The load balancer's closing of that bridge's connections costs nothing, so the recipe does that.

The phones' library grew from 4.10 to 4.68 MB on x86-64, which includes the courier's items. The answers of proxies and bridges were fuzzed for 1.8 million runs, with no finding.
