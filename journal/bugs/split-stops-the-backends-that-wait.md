# With no NATS, the first restart of a ledger's split stops every other backend's sessions

**Found by** the independent record of the fleet.

**Kind:** regression, with no loss and no false answer. **It takes** plain use: the manual's steps, in a fleet of four or more backends with no `[dispatch]`.

The promise, in docs/ledger.md: a ledger in use can be split, and only photos wait. In docs/dispatch.md, a backend that holds its sessions "sends its phones to the others", unless "those are all impaired too".

Steps: split the ledger by steps 1 to 3, and restart the first of four backends with the new setting, as step 4 says. Twelve phones then ping.

Expected: answers, from their own backends or the restarted one. Got: none of the twelve was served or moved in 30 s, in 3 runs of 3. In the control no backend has restarted yet, and all are served.

Cause: the ledger refuses the old setting. Once one backend reads the ledger, the rest take that for their own cut and hold (`Word::hear_balancers`). They send phones away only if half of the others are well (`standing.rs::Comparison::look`).
So by the code the hold lasts until about half of the fleet has restarted, and any fault that takes the ledger and NATS from most backends does the same.

**Fix.** A backend that holds sends its phones to any other that is ready, at a drain's pace. That still held them for about 10 s first.
So the first part now lets a backend that has the old setting and no dispatch renew its lease, which reads the revocations, and say goodbye. Neither depends on the number of parts. All else is refused as before.
A backend with dispatch still loses its lease. It hears of revocations by NATS, and a lease would draw requests that it cannot commit.

**Tests.** The case of this name, `split-holds-the-backends-that-wait`, and the test of a split in `crates/homing-ledger/tests/ledger.rs`.
