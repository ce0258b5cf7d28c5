# Behind a newer balancer, a backend of the build before gave no receipt

Status: fixed

The independent test of the store found this regression, in seven runs of seven. The backend stayed ready. No release was affected, since 0.2 sends no such part.

**Cause.** The last part of a heartbeat gained a field. The shorter one no longer parsed, so all of it was dropped, with the note that a receipt waits for.

**Fix.** Fields that a sender lacks read as zeros, which are empty, false or absent. That costs a small copy for each heartbeat.

**Test.** `a_heartbeat_that_lacks_the_newest_field_keeps_its_others`.
