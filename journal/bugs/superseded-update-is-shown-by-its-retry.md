# A superseded update is shown by its plain retry

The independent test of the phone's fixes found it. A route that had been answered `superseded` was retried without `Homing-Keep`, and was shown after its replacement.

**Cause.** A plain try was compared only with plain updates.

**Fix.** It is compared with all that its sender has had confirmed.

**Cost.** A plain update that a higher kept one has overtaken is `superseded`, as it would be by a plain one.

**Test.** `faults/run superseded-update-is-shown-by-its-retry`.
