# A retry that adds `Homing-Keep` is shown twice

The independent test of dispatch found it. A suspended app got update 7 plain and then kept, and showed both.

**Cause.** A phone knew a plain update by its sender and sequence, and a kept one by its slot.

**Fix.** A kept update also carries its sender and sequence, which are its identity. The phone drops repeats by that, and uses the slot only for order.

**Not chosen.** [One identity for each update](../one-identity-for-each-update.md) has the options.

**Cost.** 16 bytes on the wire and a second record on the phone, for each kept update. An app of an earlier release still shows both tries.

**Test.** `faults/run retry-with-keep-is-shown-twice`, `faults/run retry-with-other-headers-is-shown-twice`, and `an_update_has_one_identity_whatever_its_headers` and `every_answer_is_true_however_tries_are_labelled_and_runs_end`.
