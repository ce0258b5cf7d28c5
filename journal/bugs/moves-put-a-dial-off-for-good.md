# Each move puts a patient phone's dial off again

Status: fixed

It was found by reading the dialer against [the rule for silent sessions](../liveness.md). A silent phone that moved within one network more often than every 8 s never dialled.

**Cause.** Each move set the dial to 8 s from then.

**Fix.** Moves put a dial off by 8 s in all, until a race has been run. The first such delay stays, since it spares a full fleet: see [port checks](../port-checks.md).

**Test.** `moves_do_not_put_a_patient_phones_dial_off_again_and_again`.
