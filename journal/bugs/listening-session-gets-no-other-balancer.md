# A session that only listens gets no other balancer for its replies

Status: open

**Found by** a model's test of pools and regions.

**Promise.** No session ends because a balancer crashes, or cannot reach the owner (P3).

**How it showed.** A stock client listened to a service, at an address that the machines had got after their balancers started. Its balancer was killed. No more bytes came, and the session ended by its idle timeout.
So it did when its region was cut from its backend's, although a third site reached both. Homing's client kept its session there, but got its next byte only at its keep-alive.

**Cause.** A worker moves replies only to a balancer that has declared their address, or has delivered a packet for it (`can_carry` in homing-fleet's `worker/links/mod.rs`). With none it keeps to the lost one. A balancer lists its addresses once, as it starts, and declares only eight.

**What to try.** No fix has been made. Take any usable balancer as a last resort, since it passes such a reply on to the address's owner.

**Test.** `balancer-crash-ends-a-new-pools-listening-session` and `third-site-relays-nothing-to-a-listening-phone`, both expected failures.
