# A stored photo was called `Malformed` after its folder was opened again

Status: fixed

The independent test of the phone found it. It showed 12 times in 1,880 reopenings.

**Cause.** Dropping a client freed the lock while a thread was still to rename the photo. The next client listed the photo, and
then found its file gone.

**Fix.** Every step on the disk passes one gate. Closing waits for the steps that have begun, refuses the others, and then
unlocks. See [one driver for each courier](../one-driver-for-each-courier.md).

**Test.** `a_closed_client_leaves_the_folder_to_the_next` forces the order.
`the_folder_stays_locked_until_a_step_that_has_begun_is_done` covers the wait.

**Cost.** Closing blocks its caller for as long as a write that has begun takes.
