# One photo too large for `$TMPDIR` left every backend impaired

Status: fixed

The independent test of the store's fixes found it. Backends stayed unready after its phone had gone, and gave up on any write that took over 5 s.

**Cause.** The trial of `$TMPDIR` demanded room for the largest photo that had ever failed there.

**Fix.** That size lapses 15 s after the last failure, and the trial then demands 512 KiB. While the phone keeps trying, the backend is still impaired.

**Test.** `a_photo_too_large_to_spool_is_forgotten_once_nobody_tries_it`.
