# `homing check` and SIGHUP take a chain that does not chain, or that drops the server's name

Status: fixed

The independent test of the operator's tools found it, and release 0.2 has it too. A new leaf with last year's intermediate behind it passed both, and every new session then failed while `/ready` gave 200.
So did a leaf for another name, one with only an email name, and one signed with SHA-1.

**Cause.** The chain was judged by its dates, its use, and the presence of any subjectAltName.

**Fix.** In a chain of several, one must have signed the first, by the verifier that our client uses. A reload demands that if the chain in force holds its issuer, and
[otherwise it draws a warning](check-refuses-a-working-chain.md), as it does from `homing check`. The first needs a DNS name or an address, and no SHA-1.
A reload must keep at least one name of the chain in force. A restart may still change them all, and the refusal says so.

**What cannot be known.** A leaf with no intermediate is right if phones trust its issuer, and only they know their roots. `homing check` does not know the names in force, so only the reload compares them.

**Test.** `a_chain_of_several_must_hold_the_issuer_of_its_first_if_the_one_in_force_does`, `a_certificate_needs_a_name_that_a_phone_can_dial`, `a_renewal_keeps_a_name` and `a_reload_keeps_the_old_certificate_if_the_new_one_has_another_name`.
