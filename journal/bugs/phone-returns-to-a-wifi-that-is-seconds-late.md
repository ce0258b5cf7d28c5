# A phone returns to a Wi-Fi on one answer that took 3.5 s, and an update is then over 4 s late beside a sound standby

Status: fixed

**Found by** the independent test of the core.

**Kind:** late update. **It takes** one long stall of Wi-Fi. It is like the known late updates after stalled round trips, but this session had quick round trips before, and the return is the cause.

**Promise.** P12. A phone returns when the network "has promptly answered eight challenges in a row" (docs/paths.md).

**Steps.** Wi-Fi's round trip goes from 60 ms to 3.5 s for 20 s, and the session moves to its warm standby. Wi-Fi is then well for 12 s, and dies as an update is sent. The standby is sound throughout.

**Got.** 4.5 s, against 0.38. The session was back on Wi-Fi with `rtt: 3.5s` in its stats. If Wi-Fi was dead in place of slow, 0.14 s. Cold standbys show it too.

**How often.** Every run. The control is quiet.

**Cause.** The path in reserve changes port every 0.9 s, faster than its answers come, so it looks dead. `ends_outage` then passes its probation on the first answer, however late (crates/homing-quic/src/paths/client/standby/probation.rs:68, :75). By reading, the server then takes that round trip for the path's least (paths/server.rs:505 forgets the best), and so copies late.

**Fix.** One answer ends an outage only if it came within the wait that the network's best round trip allows. After a later one, the network needs its run of eight.

**Cost.** A network whose first answer after an outage is slow gets the session back a little later.

**Test.** `faults/run phone-returns-to-a-wifi-that-is-seconds-late`.

**Independent reading.** The change to the case in 1d269b51 only closes a way round its delay, so it is as strict as before. A Wi-Fi that came back with a round trip of 200 ms in place of 20 still had no session 50 s later, and nor had it at a895c637.
