# The next driver inherited the last driver's session

Status: fixed

The independent test of the phone found it. An app kept its `homing::Client` over a shift change. Bob was shown Ann's route, and a
small photo of his was stored as hers.

**Cause.** The `Client` holds its newest session open, and the courier's task only dropped its own handles. The next courier took
that session for new.

**Fix.** The task closes its sessions when it ends. That happens a moment after the drop, so a phone also greets only a session
whose control stream is unopened, and waits for any other to close. Closing that session instead would have made two living
couriers on one `Client` close each other's sessions for ever.

**Test.** `a_session_ends_with_its_courier_and_never_serves_the_next`.

**Cost.** A second courier on one `Client` waits until the first has closed.
