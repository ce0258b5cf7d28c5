# With no NATS, the first restart of a ledger's split stops every other backend's sessions

**Found by** the independent record of the fleet.

**Kind:** regression, with no loss and no false answer. **It takes** plain use: the manual's steps, in a fleet of four or more backends with no `[dispatch]`.

The promise, in docs/ledger.md: a ledger in use can be split, and only photos wait. In docs/dispatch.md, a backend that holds its sessions "sends its phones to the others", unless "those are all impaired too".

Steps: split the ledger by steps 1 to 3, and restart the first of four backends with the new setting, as step 4 says. Twelve phones then ping.

Expected: answers, from their own backends or the restarted one. Got: none of the twelve was served or moved in 30 s, in 3 runs of 3. In the control no backend has restarted yet, and all are served.

Cause: the ledger refuses the old setting. Once one backend reads the ledger, the rest take that for their own cut and hold (`Word::hear_balancers`). They send phones away only if half of the others are well (`standing.rs::Comparison::look`).
So by the code the hold lasts until about half of the fleet has restarted, and any fault that takes the ledger and NATS from most backends does the same.

**Fix.** A backend that holds sends its phones to any other that is ready, at a drain's pace.

**Tests.** The case of this name. The expected failure `split-holds-the-backends-that-wait` shows the cost, and passes on a895c637.

**Cost.** The phones are still held for about 10 s first, and then crowd onto the restarted backends. Letting the old setting renew in the first part would avoid both, and was not tried.
