# An update was `superseded`, and a backend that had been paused then sent it to an older phone

Status: fixed

The independent test of [the roll call for overtaken updates](superseded-while-older-holds-it.md) found it. A backend was paused for a second with an update waiting for it. On waking it denied
holding that update, and then delivered it, in 6 of 10 tries.

**Cause.** A denial covered only what had been sent to a phone. Calls are answered at once, and updates wait in the backlog.

**Fix.** A denial is now a promise: the backend sends that update to no phone afterwards, except the one that has refused it. Looking in the backlog would have missed a copy that is on its way from the keeper.

**Test.** `a_copy_that_reaches_a_backend_after_its_denial_goes_to_no_phone`.

**Cost.** Each backend remembers the last 65,536 updates that it has denied, in about 8 MB, and looks each update up there.
