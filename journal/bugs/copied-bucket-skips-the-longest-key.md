# A store that was copied to too long a prefix on Garage passed `create` and `check`

Status: fixed

The independent test of the operator's tools found it. A photo whose names had 64 bytes each then got no answer.

**Cause.** The longest key was tried only before a label was written, and a copy brings its label.

**Fix.** Both commands try it on every bucket. `homing check` exits with 1, after its other checks. `create` only warns, and `import` does not try it, because a store that holds photos must still be open to a restore.

**Cost.** Each command makes three more requests.

**Test.** `faults/run copied-bucket-skips-the-longest-key`.
