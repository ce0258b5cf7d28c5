# SIGHUP took a certificate that was not yet valid

Status: fixed

The independent test of the operator's tools found it. A chain was taken for the one in force if both expired at the same time, as they do under one
intermediate.

The chains' bytes are compared.

It costs nothing that can be measured.

Test: `a_reload_refuses_a_future_certificate_whose_chain_expires_with_the_old`.
