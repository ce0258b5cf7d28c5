# A chain that failed every session passed `homing check`, and some reloads

Status: fixed

The independent test of the operator's tools found this regression of [the fix for pinned issuers](check-refuses-a-working-chain.md). A renewed leaf was joined to the old intermediate.
`check` exited with 0, and after a rolling restart every backend was ready and every session failed. So they did after SIGHUP, if the chain in force was a lone leaf.

**Cause.** `check` only warned. A reload asked nothing of the new chain if the old one lacked its issuer, though that shows only that phones trust the old issuer.

**Fix.** `check` exits with 1. A reload takes such a chain only after one that lacks the same issuer, by name and key identifier.

**Cost.** A fleet whose phones trust the issuer must take the spare certificates out of its file before `check` passes.

**Tests.** `a_chain_that_lacks_its_issuer_never_follows_one_of_another_issuer` and `a_chain_that_lacks_its_issuer_draws_a_warning_and_never_replaces_one_that_has_it`.
