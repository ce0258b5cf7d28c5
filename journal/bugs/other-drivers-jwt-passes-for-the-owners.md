# Another driver's JWT passes for the owner's

The independent test of the clients found it. Driver 42 of depot 17 logged in, and their photo was queued and stored as driver 17's.

**Cause.** Only the fleet knows which claim names the driver, so the client took any.

**Fix.** The client keeps the claims that held the driver's name in every token that a backend accepted, and judges later tokens by those. Before the first, it waits up to 5 s for a backend's verdict on a token whose `sub` is not the driver, and refuses photos if the backend calls it another driver's.

One case has no fix. A folder that has never had a session is out of coverage, and gets that token. In one run the fleet's claim is `depot`, and in the other it is `sub`. The phone sees the same in both, and must save the photo in the first.

**Not chosen.** Having the app name the claim would stop every released app that uses another than `sub`. A backend's verdict alone comes too late for a phone without coverage.

**Cost.** With another claim than `sub`, a new folder's first `enqueue` may wait 5 s.

**Test.** `faults/run other-drivers-jwt-passes-for-the-owners`, and `faults/run other-drivers-jwt-is-a-folders-first` and `a_folder_learns_which_claim_names_its_driver`.
