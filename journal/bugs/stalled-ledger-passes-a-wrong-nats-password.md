# A stalled ledger made a backend with a wrong NATS password ready

Status: fixed

**Found by** a model that ran the step `dispatch` on a disk that stalled.

**How it showed.** `a_wrong_password_passes_neither_check_nor_the_gate_of_a_rolling_restart` failed in 4 runs of 4 on a disk that stood still for 12 s in every 32, and in 10 of 40 with syncs held for 2.5 s in every 7.
The test was right. A rolling restart could again [carry a wrong password on](restart-gate-passes-a-wrong-nats-password.md).

**Cause.** A backend that has never reached NATS is ready if all the others lack it too, and that held of an empty list.
The list was empty before the first roll, once the roll was 3 s old, and when a stall had made the others' leases look quiet.

**Fix.** The backend needs a roll, and judges by the last one however old it is. A quiet lease counts until a roll that is a second later finds it quiet still. Those runs then failed 0 of 4 and 0 of 60.

**Cost.** A backend that starts while NATS is down, beside a dead one, is ready a second or two later. One that has never reached NATS stays unready while the ledger is down, if the last roll showed another that had.

**Test.** `a_ledger_that_stalls_does_not_make_a_backend_without_nats_seem_to_have_joined` stalls the ledger for 2 to 30 s at ten phases, and fails without the fix.
`a_backend_without_nats_does_not_wait_for_the_lease_of_a_dead_one_to_lapse` bounds the cost.
