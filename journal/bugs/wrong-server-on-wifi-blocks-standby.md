# A Wi-Fi that leads to the wrong server keeps the phone off its working cellular

Status: open

The independent test of the phone found it. Wi-Fi's resolver named another QUIC server, as a captive portal's does. In 60 s about 26 handshakes failed
there, and none was tried on cellular.

**Cause.** A race chooses its path by the count of timeouts (`homing-quic/src/dialer/race.rs`), so a handshake that fails promptly leaves the turn
with the same path.

**A fix to try.** Let every failed race pass the turn to the other path.

**Test.** `faults/run wrong-server-on-wifi-blocks-standby` shows it.
