# After one of two machines was lost, a restarted backend never gave a receipt

Status: fixed

The independent test of the store found it. Neither `photos create` nor a restart helped.

**Cause.** The balancer handed out the silent backend's last note as a current one, and a backend that waited 15 s for a witness doubted itself for
good.

**Fix.** Silent backends' notes are set apart. A backend that last used this location takes it again by itself, and any other does after `photos
create`. No doubt latches.

**Tests.** See `beside_a_silent_backend_only_one_that_remembers_the_store_takes_it_unaided`.
