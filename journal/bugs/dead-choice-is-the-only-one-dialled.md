# After `switch_to` a network that never answers, no new session is dialled on the one that works

Status: fixed

The independent tests of the transport and of the phone both found it. The session went on over cellular until its backend was killed or restarted. No
session or receipt came in the next 60 s.

**Cause.** `Choice::for_dial` (`homing-quic/src/paths/client/choice.rs`) takes turns between the chosen path and the standby. The path that really
carried the session has no place there.

**Fix.** `Choice` also holds the path that last carried a session, and gives that up only for a path that has carried full packets both ways.
Handshakes take turns on the chosen path, that one and the standby, and on the one chosen before while the chosen one is unproven. A session that is
in trouble tries a port of each of them too.

**What the seeded test added.** A `switch_to` the standby leaves the old path at once, on a proof that may be 15 s old. So the old path keeps its turn
until a padded challenge, a second later, has been answered. Counting a full packet in one direction as proof failed on paths that are narrow in the
other. Searches that had used up the spare IDs kept to their dead ports for good, so an old search now swaps one port for a new one in each round,
while the server can replace the ID.

**Cost.** One exchange of 1,200 bytes after a move to the standby. A network that the app has left stays in use for dials until the new one has
worked.

**Tests.** `faults/run dead-choice-is-the-only-one-dialled old-path-forgotten-at-restart`, and the seeded test in `homing-quic/src/tests/any_way.rs`.
That one changes networks, addresses, sockets and backends at random. If the chosen, the standby or the last used network works, 20 kB must be echoed
within 30 s of a change, or within 60 s after an outage. Those bounds come from the pause of up to 30 s between dials in a long silence.
