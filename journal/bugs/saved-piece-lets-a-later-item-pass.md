# A saved piece lets a later item pass

Seed 649 of the courier's own test showed it, and the independent record of the whole site traced it. After a cut of 6 s, a photo was stored before the one ahead of it.

**Cause.** When one session saved a piece, the phone reset the item's stream on the other. That backend took the reset for an outcome, and stored the next item.

**Fix.** A backend defers the items behind one that is reset and not cancelled. The phone gives an item up in one method, which leaves it alone while another waits for it.

**Not chosen.** [One order for items](../one-order-for-items.md) has the options.

**Cost.** Two copies of an item may share a slow link for longer.

**Test.** `faults/run saved-piece-lets-a-later-item-pass`, and seed 649 and `a_backend_defers_the_item_behind_one_that_is_abandoned_but_not_behind_one_that_is_cancelled`.
