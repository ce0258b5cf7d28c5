# After a move, the new backends gave no receipt, even after `photos create`

Status: fixed

The independent test of the operator's tools found it. Only a restart helped.

**Cause.** A founder that was passed over for 15 s was doubted for good.

**Fix.** Doubt is a missing step, which is looked for again every 2 s, and which `photos create` excuses. The manual has the steps of a move.

**Tests.** See `newcomers_on_a_new_store_or_a_fresh_copy_take_over_only_when_the_operator_says_so` and
`a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted`.
