# A cut link sends new sessions to a cordoned backend

**Found by** the independent test of the fleet.

**How it showed.** A balancer that reached the open backend only by a relay gave all ten new sessions to the cordoned one.

**Cause.** It asked another balancer to place sessions only while it heard no worker of any sort.

**Fix.** Each balancer's heartbeat names the best sort of worker that it hears, and new sessions go to a balancer that offers better. See [the decision](../members-beyond-a-cut.md).

**Tests.** The case of this name, and `a_backend_that_started_beyond_a_cut_link_comes_before_a_cordoned_one` in the fleet's `tests/fleet/members.rs`.

**Cost.** A balancer's heartbeat has one more byte, which earlier nodes ignore. Such a handshake takes one more hop.
