# A Wi-Fi that leads to the wrong server keeps the phone off its working cellular

Status: fixed

The independent test of the phone found it. Wi-Fi's resolver named another QUIC server, as a captive portal's does. In 60 s about 26 handshakes failed
there, and none was tried on cellular.

**Cause.** A race chooses its path by the count of timeouts (`homing-quic/src/dialer/race.rs`), so a handshake that fails promptly leaves the turn
with the same path.

**Fix.** Every failed race passes the turn to the next path. A race that fails promptly is not followed by the long pause that is meant for lost
coverage. `Client::session` returns a TLS error only once every path has had a race.

**Cost.** With a wrong certificate on every path, that error comes one short pause later for each further path.

**Tests.** `faults/run wrong-server-on-wifi-blocks-standby`, and the seeded test in `homing-quic/src/tests/any_way.rs`.
