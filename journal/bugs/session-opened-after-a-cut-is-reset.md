# A session that opens just after a long cut is reset

**Found by** the recorder's `pair-cut-off`, and traced by the independent record of the whole site.

**How it showed.** A phone dialled as a cut of 13 s healed, moved to another balancer, and was told that its backend was gone.

**Cause.** A verdict of silence names an incarnation, and stands until a heartbeat after the cut. The worker took a new incarnation only once a quorum had answered.

**Fix.** A worker that has had no quorum's word for 8.5 s puts a new incarnation in the IDs that it issues, and again each 8.5 s. A verdict takes longer than that. See [the decision](../members-beyond-a-cut.md).

**Tests.** The case of this name, `a_session_that_begins_late_in_a_long_cut_is_under_no_verdict` and `a_session_that_begins_just_as_a_verdict_is_carried_is_not_under_it` in the fleet's `tests/fleet/members.rs`.

**Cost.** Twelve bytes for each such period in which an ID was issued. No heartbeat names these incarnations, so their death is found as a restarted balancer finds any, by a probe. For the same reason, an IPv6 balancer whose `backend_network` has another length than the worker's cannot route those IDs until a quorum is back.

**What else was tried or is left.** The first period was 10.5 s, and the case then failed now and then. A balancer that is cut off with the worker claims a quorum for 2 s more, so the new incarnation came 1 s after the verdict, just as the case heals its cut. The second test above dials at the verdict itself. The same 2 s had let a worker keep IDs whose reset tokens were out. At first the heartbeat named the newest incarnation. A worker behind a rejecting firewall then never heard that its old one was proved dead, which `replayed_goodbyes_and_verdicts_kill_nothing` caught.
