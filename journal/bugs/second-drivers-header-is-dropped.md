# A second `Homing-Drivers` header is dropped

The independent test of the connectors found it. A driver in a second header got no update, and was in no result.

**Cause.** Only a header's first value was read.

**Fix.** A list is all of that header's values.

**Cost.** None.

**Test.** `faults/run second-drivers-header-is-dropped`.
