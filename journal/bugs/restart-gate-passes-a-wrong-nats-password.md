# A rolling restart carried a wrong NATS password through the whole fleet

Status: fixed

The independent test of the operator's tools found it. `homing check` passed a mistyped password, and each restarted backend was ready, until none had NATS.

**Cause.** Readiness asked only whether the revocations were known, which the store can tell. `check` read the files and dialled nothing.

**Fix.** NATS has the store's rule: a backend that has never reached it is not ready while another vouches for it. `check` logs in to every server.
It exits with 2 if none takes the login, and with 1 if only some do.

**Cost.** `check` fails while NATS is down. A backend vouches only after 10 s with NATS, so a fleet of one, or one that is younger than that, has only `check`.
Waiting for NATS in every case was set aside, since no backend could then be ready after a restart in an outage.

**Test.** `a_wrong_password_passes_neither_check_nor_the_gate_of_a_rolling_restart`.
