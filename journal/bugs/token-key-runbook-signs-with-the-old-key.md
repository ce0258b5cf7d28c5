# The runbook's change of token key voided current tokens

Status: fixed

The independent test of the operator's tools found it. It added the new key as the second line, and tokens are signed with the first.

The runbook moves the key to the first line once every backend has it. Signing with the last line was rejected, since it would break those who put the
new key first.

It costs nothing that can be measured.

The code did not change, so no test fails without this. `the_token_key_is_replaced_by_holding_two_for_a_while` covers the corrected steps.
