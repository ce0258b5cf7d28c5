# A running client never follows DNS, and reaches whichever service has its old address

Status: fixed

**Found by** a model's test of pools and regions.

**Promise.** Pools and regions are steered by DNS, and a tunnel to one name leads to one service.

**How it showed.** A service moved to another address, and a second service with the same certificate took its old one. At the first one's next deploy, a running `homing connect` dialled the old address, and passed its connections to the second service.

**Cause.** A name is looked up only for a new path, a failed dial or unanswered ports (`want_lookup` in homing-quic's `planner/addresses.rs`). An answer has no lifetime, and a proven address is kept even against a fresh one.

**Fix.** Each dial after the first waits for a lookup on the active path (homing-quic's `dialer/lookups.rs`). It waits for up to 2 s beside a session that still works, as in a drain, and otherwise for up to 200 ms, which the usual pause before a dial often hides.
No handshake then goes to an address that the answer lacks, even by a port that the old session uses. That lasts until a race has failed, since the answer may be [a portal's](portals-answer-replaces-a-working-address.md).

**Rejected.** The system's resolver gives no lifetimes, and lookups on a timer would wake the radio. A handshake that raced the lookup could send early data to the wrong service.

**Cost.** A lookup for each session, which can add 200 ms to the return from a crash. A dial whose address has changed takes 200 ms more, and one behind a portal's resolver loses a race. A client that knows its fleet by an address pays nothing.

**What is left.** An answer that comes later than those waits counts only for the next dial. A phone that is on a bridge dials through that bridge for as long as it is open.

**Test.** `running-client-never-follows-dns`, and `a_later_dial_waits_for_one_lookup_and_not_for_long` in homing-quic.
