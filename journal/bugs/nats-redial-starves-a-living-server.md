# A backend did not dial a living NATS server that had failed in an earlier outage

Status: fixed

The independent test of dispatch's fixes found it, after [the fix for hidden addresses](announced-servers-delay-a-redial.md). The backend was without NATS for 29 s, while it dialled two dead servers.

**Cause.** A round's one place for an announced server went to the one with the fewest failures, however old those were.

**Fix.** It goes to the one that was tried longest ago. The same steps now take 0.4 s.

**Test.** `failures_in_an_earlier_outage_cost_an_announced_server_no_turn`.
