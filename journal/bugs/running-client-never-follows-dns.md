# A running client never follows DNS, and reaches whichever service has its old address

Status: open

**Found by** a model's test of pools and regions.

**Promise.** Pools and regions are steered by DNS, and a tunnel to one name leads to one service.

**How it showed.** A service moved to another address, and a second service with the same certificate took its old one. At the first one's next deploy, a running `homing connect` dialled the old address, and passed its connections to the second service.

**Cause.** A name is looked up only for a new path, a failed dial or unanswered ports (`want_lookup` in homing-quic's `planner/addresses.rs`). An answer has no lifetime, and a proven address is kept even against a fresh one.

**What to try.** No fix has been made. Look the name up for each new session, and drop an address that it no longer has.

**Test.** `running-client-never-follows-dns`, an expected failure.
