# An update is superseded by one that was never read

The independent test of the phone found it. An app was killed before it confirmed update 2, and update 1 was then answered `superseded`.

**Cause.** Doubted IDs were a second list beside the memory, which was asked only about the very same ID.

**Fix.** Each remembered update says whether it was confirmed. Only a confirmed one gives `read` or `superseded`.

**Cost.** Such an update is `unknown`.

**Test.** `faults/run superseded-by-an-update-that-was-never-read`, and `every_answer_is_true_however_tries_are_labelled_and_runs_end`.
