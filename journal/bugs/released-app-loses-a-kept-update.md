# An app of release 0.2 loses a kept update

It was known when kept updates were built, and the independent test of logins showed it on that release's app. The app was killed with the update in its hands, and no later run got it.

**Cause.** That app answers `unknown` for an ID that an earlier run took, and any answer deleted the update.

**Fix.** Only `read` and `overtaken` retire an update. After `unknown` it goes again under an ID that is derived from the count of such answers, so every session derives the same ones. A phone that may answer so gets kept updates one at a time, so none is passed. One that is replaced has left the ledger by then.

**Still open.** A derived ID is outside its key's order. If it is held up on one session while that app reads the replacement on another, the old route is shown last. Dispatch's seeded test met that in one seed of about 1,500.
That app orders updates only by their IDs, and there is none between sequences 1 and 2. Borrowing 2 would have a real update 2 called read and deleted. The old bug lost the route in 11 kills of 15, so the fix stays.
`a_doubted_route_never_follows_its_replacement` is expected to fail.

**Cost.** Such a phone takes a round trip and a reading of the ledger for each kept update.

**Test.** `faults/run released-app-loses-a-kept-update`, and the driver `DOUBTER` in dispatch's seeded test.
