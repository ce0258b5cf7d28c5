# A wide space in a request's subject takes down a backend's connection to NATS

Status: open

The independent test of dispatch sent a request with a header to a name with an unescaped U+3000. The library async-nats 0.53 splits such a line at any
Unicode space, fails to parse it, and reconnects. That request and others on their way get no answer. Pings and photo events [are sent again](events-lost-in-a-nats-cut.md).

The fix is `split_ascii_whitespace` in that library, which parses the line before Homing sees it. We have not forked it. A dispatcher that escapes names as the manual says never meets this.
`faults/run wide-space-drops-nats` shows it.

No way around the parser was found. Its latest release is still 0.53.0, it opens its own socket, so nothing can mend a line first, and NATS has no wildcard that leaves such subjects out. A second connection for
requests would spare only the backends' own mail, and [the order of revocations](../order-of-revocations.md) needs both on one.

A relay inside the backend could mend the lines, but it would have to end TLS itself and hide the servers that NATS announces. A connection that declines headers gets only lines that the library splits rightly,
but loses `Homing-Sequence` with them. What remains is a NATS client of our own, or a copy of this one with that line changed.
