# Updates without a sequence

A phone tells a retry from a new update by its sequence, so a picked one must be unique, and must rise as the dispatcher's updates do.

- **The backend that holds the session picks it**, from one counter. Backends that each read a clock pick the same microsecond in a burst.
- **The counter follows the wall clock that is furthest ahead.** So it still rises after a move, and stays comparable with a dispatcher's Unix microseconds.
- **A lead does not last.** Each reading is followed for 10 s. It is then forgotten, unless updates were numbered meanwhile. In that case it is passed on to newcomers, and runs at a quarter of
  the speed until the time catches up. The clock that stamps revocations never slows, so it only times an update's wait.
- **An update that has waited is refused.** The first backend notes when it came, unless that backend has just hung or NATS has not echoed its tick. The phone's backend
  refuses it 450 ms later. Both waits together stay under the second after which a dispatcher may move on.

The time of arrival travels after the message. A backend of 0.2.0 ignores it, and uses the first backend's reading of the counter as the sequence.

We rejected a random sequence that is its own sender. It gives no order, so an update that a slow session delivers late would replace a newer route, and each takes one of the phone's 4,096 senders.

Two things remain. A request that is held up in the dispatcher's client or in NATS looks exactly like a new one, so only the dispatcher's own sequence can order it.
And two backends could pick the same microsecond if both hand an update to the same phone in that instant, which takes two sessions and keepers that disagree.
