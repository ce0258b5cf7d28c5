# A session that opens just after a long cut is reset

**Found by** the recorder's `pair-cut-off`, and traced by the independent record of the whole site.

**How it showed.** A phone dialled as a cut of 13 s healed, moved to another balancer, and was told that its backend was gone.

**Cause.** A verdict of silence names an incarnation, and stands until a heartbeat after the cut. The worker took a new incarnation only once a quorum had answered.

**Fix.** A worker that has had no quorum's word for 10.5 s puts a new incarnation in the IDs that it issues, and again each 10.5 s. A verdict takes longer than that. See [the decision](../members-beyond-a-cut.md).

**Tests.** The case of this name, and `a_session_that_begins_late_in_a_long_cut_is_under_no_verdict` in the fleet's `tests/fleet/members.rs`.

**Cost.** Twelve bytes for each such period in which an ID was issued. No heartbeat names these incarnations, so their death is found as a restarted balancer finds any, by a probe. For the same reason, an IPv6 balancer whose `backend_network` has another length than the worker's cannot route those IDs until a quorum is back.

**What else was tried or is left.** At first the heartbeat named the newest incarnation. A worker behind a rejecting firewall then never heard that its old one was proved dead, which `replayed_goodbyes_and_verdicts_kill_nothing` caught.
