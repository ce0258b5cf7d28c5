# One cut link sends new sessions out of a region that has a ready backend

Status: open

**Found by** a model's test of pools and regions.

**Promise.** A balancer gives new sessions to its own region while that has a ready backend.

**How it showed.** One of the east's two balancers was cut from the east's backend. Its share of new sessions went west, although the other one reached that backend.

**Cause.** `choose_placers` in homing-fleet's `balancer/offer.rs` passes sessions on only for a better offer, and an offer does not say whether its workers are near.

**What to try.** No fix has been made. Let an offer say that.

**Test.** `cut-link-sends-sessions-out-of-their-region`, an expected failure.
