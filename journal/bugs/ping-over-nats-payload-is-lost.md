# A ping over NATS's `max_payload` was lost uncounted, and held up a JetStream stream

Status: fixed

The independent test of the clients found it. With `max_payload: 64KB`, a legal ping was confirmed and never published, and no counter moved. A stream that kept pings then waited for it, and other drivers' pings came up to 19 times.

**Cause.** The refusal to publish was only logged. The manual named no least `max_payload`.

**Fix.** No stream waits for a message that could not be published, and each refusal counts in `homing_dispatch_dropped_total` as `oversized`. `homing check` refuses a server that takes less than the default of 1 MiB.

**What remains.** On such a server the ping is still confirmed and lost, since a subscriber takes a ping as one message. Refusing to use the server would stop a fleet whose pings are all small at its upgrade.

**Cost.** `homing check`, and so a reload through systemd, fails until the server's limit is raised.

**Test.** `a_ping_over_the_servers_limit_is_counted_and_holds_up_no_other`. The case `ping-over-nats-payload` shows what remains.

**The final fix.** Such a ping is now refused, and the app gets an error. See [named streams](../events.md).
