# After a store outage, a retaken photo was stored in place of the first

Status: fixed

The independent test of the phone found it. The app heard a receipt and then a conflict, as it does when the first is stored.

**Cause.** After five failures a photo went to the back of the queue, behind its own delivery's later photos.

**Fix.** Only a delivery's oldest photo is ever loaded. The next gets its turn when that one has an outcome.

**Test.** `a_retake_never_overtakes_the_first_photo_while_the_store_fails`.
