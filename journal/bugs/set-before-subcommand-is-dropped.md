# A `--set` before a subcommand was dropped, so an import went to the wrong store

Status: fixed

The independent test of the operator's tools found it. Of a global option, clap keeps only the innermost values.

`photos` and `keys` take the option at both levels, and apply the values in order.

It costs nothing that can be measured.

Test: `settings_before_and_after_a_subcommand_both_hold`.
