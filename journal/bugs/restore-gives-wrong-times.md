# An idle backend logged too early an end for the interval that a restore lost

Status: fixed

The independent test of the operator's tools found it. The time was 31 s before the last receipt, because a backend named the first step that it found missing, which was its own.

It now names the latest step that the store lacks, at no cost.

Test: `an_idle_backend_names_the_fleets_last_receipt_as_the_end_of_what_is_lost`.
