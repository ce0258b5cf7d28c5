# A NATS password reached the log, and files that anyone could read

Status: fixed

The independent tests of the operator's tools and of dispatch both found it. The NATS client logged its URLs, `homing up` copied them into
`fleet.json`, and the mode of `homing.toml` was not checked.

The client gets URLs with no login. A file that holds a password or a token is a secret, and `fleet.json` is then closed to other users. A password on
the command line still shows in the list of processes.

A `homing.toml` with a password needs `chmod o-r` before the upgrade.

Tests: `a_nats_password_reaches_neither_the_log_nor_other_users` and `a_file_with_a_nats_password_or_token_is_a_secret`.
