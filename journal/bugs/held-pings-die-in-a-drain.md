# A backend that did not know the revocations confirmed pings, and a drain then dropped them

Status: fixed

The independent test of [the fix for open sessions](open-session-outlives-revocation.md) found it. The store was away, and so were all balancers for 13 s. Phones had 80 pings confirmed,
the unready backends were stopped gracefully, and none of the pings was published.

**Cause.** That fix parked each session's task, while the transport went on acknowledging. An acknowledgement is what confirms a ping, and a stop or an eviction drops what is unread.

**Fix.** What has been acknowledged is always read, unless its driver is revoked. So the holding moved into the transport: a session has a `Valve`, and while that is shut it takes no packet with a stream's bytes.
The phone keeps its pings, and sends them again here or elsewhere. What was taken before the limit was sent before any `revoked` that this backend has missed, so it may be published.
Closing the sessions from their tasks would not do. A backend that wakes from a pause acknowledges what waits in its sockets before any task has run.

Removing a token key dropped an honest driver's confirmed and unread pings too. Such a session is now read to its end.

**Tests.** `what_a_driver_sends_waits_unconfirmed_while_the_backend_cannot_tell_who_is_revoked` and `a_confirmed_ping_is_read_though_the_backend_then_stops_serving_or_drops_the_key`.

**Cost.** A session grows by 8 bytes. With dispatch, the clock is read for each run of packets and each packet outside a streak, where it was read for each event.
