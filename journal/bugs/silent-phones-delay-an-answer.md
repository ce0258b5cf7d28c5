# Silent phones delay an update's answer

The recorder saw `unknown` after 6.5 s, where the manual says 5. The independent record of the whole site saw kept updates go unanswered for 10 s while the ledger hung.

**Cause.** A request carried only whether it had been sent, which stood for one silence of 1.5 s. Three silent sessions so took 1.5 + 1.5 + 3.5 s. The ledger's 5 s came on top.

**Fix.** A request carries how long it has waited, and all of a driver's phones share 5 s. A commit gets what is left of 7.5 s.

**Cost.** A session that is reached late has less time, so the retry may be what learns `read`.

**Test.** `faults/run silent-phones-delay-an-answer`.
