# `homing check` and SIGHUP refused a chain that phones accept

Status: fixed

The independent test of the operator's tools found it. A leaf with its root was refused though phones pin the intermediate, and so was a leftover intermediate. Both worked in release 0.2.

**Cause.** [The check of a renewal](renewal-takes-a-broken-chain.md) demanded the first certificate's issuer in every chain of several. The same file is right or wrong by what phones trust.

**Fix.** A backend warns of such a chain, and a reload takes it if the chain in force lacks the same issuer. `homing check` exits with 1, not 2, and names both remedies.

**Cost.** `homing check` cannot pass the chain, since that [passed broken ones too](broken-chain-passes-check-again.md).
A fleet whose phones trust the issuer, and whose chain holds it too, needs a restart to drop it from a chain of several.

**Tests.** `a_chain_that_lacks_its_issuer_may_follow_one_that_phones_accept_without_it` and `a_chain_that_lacks_its_issuer_draws_a_warning_and_never_replaces_one_that_has_it`.
