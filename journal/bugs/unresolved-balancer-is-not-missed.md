# `check` and `status` passed over a balancer whose name did not resolve

Status: fixed

The independent test of the operator's tools found it. The errors were dropped if any name resolved.

Both name it and exit with 1. The systemd units send SIGHUP before they run the check, so that such a fault holds up no reload.

It costs nothing that can be measured.

Test: `a_balancer_whose_name_has_no_address_is_missed`.
