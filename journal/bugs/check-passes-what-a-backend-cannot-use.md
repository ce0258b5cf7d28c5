# `homing check` passed nine mistakes

Status: fixed

The independent test of the operator's tools found it. The NATS client read the TLS files again in its own way, three paths were not tried, and a
restored folder's label was not read.

Each TLS file for NATS is also read as the client reads it, and one that it would misread is refused with the remedy. The key must be the certificate's.
The paths are tried with `access`, and the store is checked as a backend would check it.

The first fix gave the client a TLS configuration that was built once. The independent test of that fix showed that a renewed certificate was then
never used, so the client reads the files at each dial again.

It costs nothing that can be measured.

Tests: `check_names_a_file_that_the_nats_client_cannot_read`,
`check_names_a_nats_key_that_is_another_certificates` and `check_names_a_path_that_a_node_could_not_write`.
