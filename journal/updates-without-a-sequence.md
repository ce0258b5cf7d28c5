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

## Why that was given up

Everything above is the earlier design. It grew to five modules and a vote in the phone's memory, and two of its bugs stayed open: a clock that had been ahead made new updates `superseded`, and a stray update overtook a sender's own.
Each fix guessed at an order that only the sender knows. So the rejected option is now the rule: **an update without a sequence has no order.** It can no longer be refused for another's sake, or cause another to be.

- The phone's backend picks a number from its wall clock, in a range of its own, so that a retry is known for what it is. On the wire it is its own sender, so phones need no change.
- Random numbers would need no clock. But JavaScript leaves 50 bits, and against a phone's 5,120 remembered IDs a fleet of the target's size would give a false `read` about once a week.
  Two clocks collide only if two backends read the same microsecond for one driver.
- Mixing the body into the ID would remove even that, but a retry need not have the same body.

The costs are the ones foreseen. An update that was given up on can be shown after a later one, if it comes late on an old session. And 5,120 such updates push every other sender out of the phone's memory.
One guard is kept, since it is local and cheap: a backend that wakes from a pause answers `unknown` to the unordered updates that waited for it.

A middle way was not built. The picked number could be tried as an order first, and the update sent again without one if the phone refuses it while the request is open. That would drop most late ones, but it brings back a second mechanism and its corners.

`superseded` was simplified for the same reason. It took a roll call, and ten minutes' memory of every unanswered copy, to make it speak for all of a driver's phones, and a restart still made it false. It is now one phone's word, and the manual says so.
