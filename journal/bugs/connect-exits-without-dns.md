# `homing connect NAME:PORT` exited if it started before DNS was up

Status: fixed

A review of the command found it. It resolved the name once to catch typing mistakes, and exited with 2 on any failure.

A mistake cannot be told from a resolver that is not up yet, so it warns and lets the client keep looking.
`connect_starts_before_its_servers_name_resolves` in `crates/homing-cli/tests/binary/serving.rs` shows it. A mistyped name therefore gives a warning and no exit code.
