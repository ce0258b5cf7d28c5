# Acknowledgements that came by the standby hid a dead downlink

Status: fixed

The independent test of the fix for paths (e1afccb) found it. After a move that was called off, Wi-Fi stopped delivering, and an echo got no reply in 45 s beside a ready standby. Release 0.2.0 has it too.

**Cause.** The server's responses on the standby path carried acknowledgements. They emptied the flight, which ended the search before the standby could take over.

**Fix.** An acknowledgement that comes by another path has the active one challenged, so the search goes on until that path itself answers.

**Test.** `acknowledgements_by_the_standby_do_not_hide_a_dead_downlink` in homing-quic.

**Cost.** One small challenge for each such acknowledgement.
