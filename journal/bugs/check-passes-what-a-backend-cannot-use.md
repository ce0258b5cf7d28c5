# `homing check` passed nine mistakes

Status: fixed

The independent test of the operator's tools found it. The NATS client read the TLS files again in its own way, three paths were not tried, and a
restored folder's label was not read.

The client gets the files as they were checked, so a byte order mark works and a wrong key is named. The paths are tried with `access`. The store is
checked as a backend would check it.

It costs nothing that can be measured.

Tests: `check_names_a_nats_key_that_is_another_certificates` and `check_names_a_path_that_a_node_could_not_write`.
