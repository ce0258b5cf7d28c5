# A confirmed ping was lost if its backend or NATS server died

Status: fixed

The benchmark of dispatch lost 191 to 441 of 400,000 pings when it killed a NATS server. Those that the server had not yet taken [are sent again](events-lost-in-a-nats-cut.md).
A ping was also lost if its backend died before publishing it.

**Cause.** The phone forgot a ping once a backend had it, so that backend held the only copy.

**Fix.** A backend with dispatch asks the phone to keep its confirmed pings, and later says below which number NATS has them all. The phone sends the rest again on its next session.
A confirmation still means that a backend has the ping, so an outage of NATS holds up no app. Each end first says that it can do this, so release 0.2 sees nothing new.

The word is lazy. It goes with the acknowledgement of the first ping that comes 25 s after the oldest kept one, or sooner after 32 pings. It goes by itself after 45 s, and at once when the backend drains.
A word for each ping would have added a packet to each, since the phone must acknowledge it.

**Tests.** `a_confirmed_ping_goes_again_on_the_next_session_unless_it_has_been_passed_on`, `a_phone_is_told_seldom_and_only_of_pings_that_have_left`, and `faults/run confirmed-ping-dies-with-a-node`.

**Cost.** At a ping every 10 s, every third draws 13 more bytes and one more packet from the phone. A session that breaks repeats up to three pings that were published already, under their first `Nats-Msg-Id`.
A backend holds 64 bytes for each session whose phone is keeping pings.

**What is left.** The ping is lost if the app ends too before its next session, which `faults/run confirmed-ping-dies-with-its-app` shows. Pings are kept in memory, and a write to the phone's disk for each has not been tried.
No design over core NATS covers a server that dies between taking a ping and passing it on, since it acknowledges nothing on a subscriber's behalf. The sequence in `Nats-Msg-Id` shows such a gap.

**The final fix.** A ping is now confirmed only as saved, by its stream, or as sent, by the NATS server. See [named streams](../events.md).
