# `init`, `check` and SIGHUP passed certificates that no phone accepts

Status: fixed

The independent test of the operator's tools found it. They were a CA's, a client's, and a wildcard before one label. Only dates and the key were
checked.

A leaf that is a CA's, lacks a name or is not for servers is treated as one that has expired. `init` refuses the wildcard.

It costs nothing that can be measured.

Test: `a_certificate_or_a_name_that_no_phone_accepts_is_refused`.
