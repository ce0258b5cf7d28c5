# After a rolling restart, the `via` subjects of the first backends had no responders

Status: fixed

The independent test of the reworked dispatch found it. Only a backend that saw another go answered for it, and none of those was left.

Each backend sends a newcomer its list of those that have gone. `backends_that_have_gone_have_heirs_after_a_rolling_restart` shows it.
