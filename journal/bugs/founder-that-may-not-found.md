# A backend that was not allowed to go first held up the one that was

Status: fixed

The independent test of the store's proof found it. Beside a silent machine, a backend with a new endpoint and one with its old endpoint gave no receipt until an operator acted.

**Cause.** The first could not found, but still stood as a founder. It had the latest step, so the second gave way to it.

**Fix.** A backend that has needed a witness or a balancer's answer for 3 s stands as doubted, and is witnessed from there. The delay keeps a backend that has just started among the founders,
where it exposes a fleet with a store each. The test is `a_backend_that_may_not_found_does_not_hold_up_one_that_may`.
